"""Errors, and the rules that combine the errors of a write's attempts."""

from typing import Any, Literal, get_args

ErrorCode = Literal[
    "invalid_argument",
    "unauthenticated",
    "permission_denied",
    "not_found",
    "failed_precondition",
    "conflict",
    "already_used",
    "data_loss",
    "unavailable",
    "archive_unavailable",
    "overloaded",
    "outcome_unknown",
    "internal",
]

# These codes prove that an attempt had no effect. A code of a later release does not.
REFUSAL_CODES = frozenset(get_args(ErrorCode)) - {"archive_unavailable", "outcome_unknown", "internal"}


class RepriseError(Exception):
    """The failure of a call. A write had no effect unless `code` is "outcome_unknown".

    `is_cancellation_pending` means that a cancellation is durable, and that the cluster decides it without a further call.
    """

    def __init__(self, code: ErrorCode, message: str, is_cancellation_pending: bool = False) -> None:
        super().__init__(code, message)
        self.code: ErrorCode = code
        self.message = message
        self.is_cancellation_pending = is_cancellation_pending

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class RequestTooLargeError(RepriseError):
    """The response had the HTTP status 413."""


class OverloadError(RepriseError):
    """A group has refused one write of a batch. Only OverloadControl retries it."""

    def __init__(self, code: ErrorCode, message: str, fields: dict[str, Any] | None = None) -> None:
        super().__init__(code, message)
        fields = fields or {}
        self.scope: str | None = fields.get("scope")
        self.groups = (fields.get("refusing_group"), fields.get("destination_group"))
        self.retry_after_seconds: float = fields.get("retry_after_ms", 0) / 1000


class WriteAttempts:
    """Summarizes the attempts of one write.

    Invariant: once an attempt may have taken effect, the write ends in success, in "outcome_unknown", or in an error that
    holds for every attempt. Any other refusal covers only its own attempt.
    """

    def __init__(self, is_abort: bool) -> None:
        self._is_abort = is_abort
        self._may_have_applied = self._caused_abort = self.was_pending = self._began_cancellation = False
        # An attempt that got no answer from a leader may arrive in a later stage, after the last one was refused.
        self._may_arrive_later = self._is_last_attempt_pending = self._may_cancel_later = False

    def record_failure(self, error: RepriseError) -> None:
        self._may_have_applied |= error.code not in REFUSAL_CODES
        self._may_arrive_later |= error.code not in REFUSAL_CODES and (not self._is_last_attempt_pending or self._may_cancel_later)
        self._is_last_attempt_pending = False

    def check_result(self, result: dict[str, Any]) -> None:
        """Raises the error in `result`, if there is one, and records its flags."""
        if error := result.get("error"):
            self._caused_abort |= error.get("caused_abort", False)
            self._is_last_attempt_pending = error.get("cancellation_pending", False)
            self.was_pending |= self._is_last_attempt_pending
            self._may_cancel_later = error.get("may_cancel_later", False)
            self._began_cancellation |= error.get("began_cancellation", False)
            if error["code"] == "overloaded":
                raise OverloadError("overloaded", error.get("message", ""), error)
            raise RepriseError(error["code"], error.get("message", ""))

    def is_duplicate(self, result: dict[str, Any]) -> bool:
        """A cancellation is no duplicate if one of its own attempts has aborted the transaction."""
        return result["duplicate"] and not self._caused_abort and not (self._began_cancellation and result.get("was_cancelled"))

    def get_final_error(self, last_error: RepriseError) -> RepriseError:
        code = last_error.code
        if not self._may_have_applied or code in ("conflict", "already_used"):
            return last_error
        if self._is_abort and code == "failed_precondition":
            if not (self._may_arrive_later and self._may_cancel_later):
                return last_error
            message = f"an unanswered attempt may still cancel a later stage; the last attempt was refused: {last_error.message}"
            return RepriseError("outcome_unknown", message)
        message = f"the write may have taken effect; retry with the same ID: {last_error.message}"
        return RepriseError("outcome_unknown", message, self.was_pending and not self._caused_abort)
