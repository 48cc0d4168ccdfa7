"""The Python client of Stampede, with a blocking and an asyncio interface.

Example:
    import stampede

    with stampede.Client("5e1f09c3@127.0.0.1:7400") as client:
        checkout = stampede.Transaction()
        checkout.update(
            "stock", "sku-7", add={"available": -1}, conditions=[{"field": "available", "gte": 1}]
        )
        checkout.insert("orders", "shopper-42", "8812", row={"sku": "sku-7"})
        client.execute(checkout, idempotency_key="checkout-8812")
"""

from stampede._asyncio import AsyncClient, AsyncInteractiveTransaction, AsyncPreparedTransaction
from stampede._blocking import Client, InteractiveTransaction, PreparedTransaction
from stampede._errors import (
    AbortedError,
    AccessDeniedError,
    AlreadyCommittedError,
    ClusterChangedError,
    ConditionFailedError,
    FeedSuspendedError,
    FunctionFailedError,
    InvalidRequestError,
    KeyExpiredError,
    OutcomeUnknownError,
    RetryableError,
    StampedeError,
    TransactionCancelledError,
)
from stampede._native import generate_key
from stampede._operations import (
    COMMIT_TIME,
    Chosen,
    Condition,
    Consistency,
    ExpiryUpdate,
    IdempotencyKey,
    Key,
    Placeholder,
    Transaction,
)
from stampede._results import (
    Change,
    ChosenResult,
    Commit,
    FeedPage,
    GetResult,
    Row,
    ScannedRow,
    ScanResult,
    Status,
    TableRow,
)

__all__ = [
    "COMMIT_TIME",
    "AbortedError",
    "AccessDeniedError",
    "AlreadyCommittedError",
    "AsyncClient",
    "AsyncInteractiveTransaction",
    "AsyncPreparedTransaction",
    "Change",
    "Chosen",
    "ChosenResult",
    "Client",
    "ClusterChangedError",
    "Commit",
    "Condition",
    "ConditionFailedError",
    "Consistency",
    "ExpiryUpdate",
    "FeedPage",
    "FeedSuspendedError",
    "FunctionFailedError",
    "GetResult",
    "IdempotencyKey",
    "InteractiveTransaction",
    "InvalidRequestError",
    "Key",
    "KeyExpiredError",
    "OutcomeUnknownError",
    "Placeholder",
    "PreparedTransaction",
    "RetryableError",
    "Row",
    "ScanResult",
    "ScannedRow",
    "StampedeError",
    "Status",
    "TableRow",
    "Transaction",
    "TransactionCancelledError",
    "generate_key",
]
