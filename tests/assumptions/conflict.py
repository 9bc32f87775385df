class ConflictingFinalityError(Exception):
    """The only failure that these tests expect. A timeout or a failed setup step raises `AssertionError` instead."""
