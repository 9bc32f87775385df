"""The scenarios of `check_operations.py`."""
