stripeflow_add_test(api sf_api)
