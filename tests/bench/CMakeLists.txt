sbx_test(rivals_test SOURCES rivals_test.cpp LINK sbx_rivals)
sbx_pytest(test_accuracy.py test_benchmark.py test_elastic.py test_plan.py test_plan_from_trials.py test_rig.py
  test_machines.py test_roofline.py test_scaling.py)
