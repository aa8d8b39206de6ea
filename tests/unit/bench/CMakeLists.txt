stripeflow_add_test(bench sf_bench)
