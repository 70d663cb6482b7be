sbx_pytest(test_exports.py test_layers.py)
