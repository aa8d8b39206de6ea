stripeflow_add_test(net sf_net)
