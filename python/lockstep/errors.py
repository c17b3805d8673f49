"""The exceptions of this package."""

from collections.abc import Mapping


class LockstepError(Exception):
    """A failed call. code is the name of a gRPC status code, such as "UNAVAILABLE"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidArgumentError(LockstepError):
    """The request is malformed: a wrong dimension, a non-finite value, or k out of range."""


class NotFoundError(LockstepError):
    """The item, version or node does not exist."""


class FailedPreconditionError(LockstepError):
    """No version is in the request's spaces, its probes differ, or a rollout has failed."""


class OverloadedError(LockstepError):
    """The routers shed the request, or the cluster has no memory for a write."""


class UnavailableError(LockstepError):
    """No router or controller could answer."""


class DeadlineExceededError(LockstepError):
    """The timeout passed."""


class BusyError(LockstepError):
    """The admin command may succeed later.

    It changed nothing, unless the message says that it is saved.
    """


class BuildError(LockstepError):
    """`lockstep build` failed. It published nothing, unless the message says that it may have."""


class WriteError(LockstepError):
    """`lockstep write` failed. It changed nothing, unless the message says that it may have."""


class IndexFallbackWarning(UserWarning):
    """`lockstep build` published an exact index although ivf was requested."""


_ERROR_TYPES: Mapping[str, type[LockstepError]] = {
    "INVALID_ARGUMENT": InvalidArgumentError,
    "NOT_FOUND": NotFoundError,
    "FAILED_PRECONDITION": FailedPreconditionError,
    "RESOURCE_EXHAUSTED": OverloadedError,
    "UNAVAILABLE": UnavailableError,
    "DEADLINE_EXCEEDED": DeadlineExceededError,
    "ABORTED": BusyError,
}


def make_error(code: str, message: str) -> LockstepError:
    return _ERROR_TYPES.get(code, LockstepError)(code, message)
