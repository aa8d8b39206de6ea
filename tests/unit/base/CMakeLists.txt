stripeflow_add_test(base sf_net)
