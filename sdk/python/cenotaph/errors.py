"""What a call can raise. An id that is not valid raises ValueError, before anything is sent."""

from collections.abc import Mapping
from typing import Any


class CenotaphError(Exception):
    """The base of the errors below."""


class Unavailable(CenotaphError):
    """No node gave an answer in time. A change may or may not have taken effect.

    Only if `unsent` is true has it surely not.
    """

    unsent = False


class Refused(CenotaphError):
    """The gate refused a write, and audited it. Never send it again with a newer generation."""

    def __init__(self, reason: str, expected_generation: int) -> None:
        super().__init__(f"The write was refused: {reason}")
        self.reason = reason
        self.expected_generation = expected_generation

    def __reduce__(self) -> tuple[Any, ...]:
        """A process pool sends an error back by pickle, and hangs if it cannot be rebuilt."""
        return type(self), (self.reason, self.expected_generation), self.__dict__


class Problem(CenotaphError):
    """A node answered with an error that asking again would not mend."""

    def __init__(self, status: int, details: Mapping[str, Any]) -> None:
        super().__init__(f"{status}: {details.get('detail', 'no detail was given')}")
        self.status = status
        self.details = details

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.status, self.details), self.__dict__


class Held(Problem):
    """The request is saved, and waits for a legal hold, a grace period or an approval."""
