import time


def wait_until(condition, description="the condition", timeout_s=60.0, interval_s=0.05):
    """Polls condition() and returns its first truthy result."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting for {description}")
        time.sleep(interval_s)
    return result
