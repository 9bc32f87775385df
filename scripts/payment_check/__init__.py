"""The parts of check_payments.py."""
