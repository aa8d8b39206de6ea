# A killed member restarts on its old ports, which a cluster starting meanwhile could take.
set(test_properties RUN_SERIAL TRUE)
stripeflow_add_test(cluster_meta sf_meta sf_meta_client sf_test_support)
