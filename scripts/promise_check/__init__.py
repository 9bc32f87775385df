"""The parts of `check_promises.py`."""
