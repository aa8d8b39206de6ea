stripeflow_add_test(fuse sf_fuse sf_simulator)
