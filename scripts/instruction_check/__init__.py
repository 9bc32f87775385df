"""The workload and the checks of `check_instructions.py`."""
