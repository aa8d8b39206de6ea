stripeflow_add_module(check sf_api sf_cluster sf_config)
