"""Expected failures that a broken setup cannot satisfy."""

import pytest


class GuaranteeViolationError(Exception):
    """Raised only by check_guarantee, so any other exception fails the test."""


def mark_known_issue(reason):
    """Returns a mark with which a test fails the run unless its check_guarantee fails."""
    return pytest.mark.xfail(strict=True, raises=GuaranteeViolationError, reason=reason)


def check_guarantee(condition, message):
    if not condition:
        raise GuaranteeViolationError(message)
