sbx_pytest(test_pages.py test_tutorial.py)
