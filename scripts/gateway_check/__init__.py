"""The parts of `check_gateway.py`."""
