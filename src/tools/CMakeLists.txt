stripeflow_add_module(tools sf_api sf_base)
