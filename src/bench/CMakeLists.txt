stripeflow_add_module(bench sf_config sf_net sf_tools)
