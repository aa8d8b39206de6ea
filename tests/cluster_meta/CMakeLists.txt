stripeflow_add_test(cluster_meta sf_check sf_meta sf_meta_client sf_simulator sf_test_support
                    PkgConfig::HTTPLIB)
