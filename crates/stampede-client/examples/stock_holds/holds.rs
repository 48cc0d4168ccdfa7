//! Stock holds that return their units when they expire.
//!
//! A hold is a row with `ttl_ms`, whose `on_expire` returns the units. Payment deletes the row if it still
//! exists, so exactly one of the two happens.
//! Payment leaves a receipt, by which a repeated request is recognized.

use std::time::Duration;

use stampede_client::{
    Client, Comparison, Error, ErrorCode, Failure, IdempotencyKey, OnExpire, Row, Transaction,
    TransactionOptions,
};

/// The label of an operation that fails if its request has committed before.
const REPEAT_LABEL: &str = "repeat";
/// No request is repeated after this time.
const RECEIPT_TTL: Duration = Duration::from_secs(30 * 86_400);

/// Takes `quantity` units of `sku` for `duration`. Returns false if too few are available, which is final
/// for `hold_id`.
pub async fn hold_units(
    client: &Client,
    (sku, hold_id): (&str, &str),
    quantity: i64,
    duration: Duration,
) -> Result<bool, Failure> {
    if quantity < 1 {
        let message = format!("quantity must be at least 1, not {quantity}");
        return Err(Error::new(ErrorCode::InvalidRequest, message).into());
    }
    let mut hold = Transaction::new();
    hold.check(("receipts", sku, hold_id)).if_exists(false).set_label(REPEAT_LABEL);
    hold.insert(("holds", sku, hold_id), &Row::new().with("quantity", quantity))
        .set_ttl(duration)
        .set_on_expire(&OnExpire::new().with_update("stock", "", [("available", quantity)]))
        .set_label(REPEAT_LABEL);
    hold.update(("stock", sku)).add("available", -quantity).if_field(
        "available",
        Comparison::Gte,
        quantity,
    );
    // Without the key, a delayed request could commit after its resend has returned false.
    let key = IdempotencyKey::new(format!("hold-{hold_id}")).with_scope(sku);
    try_commit(client, &hold, TransactionOptions::default().with_idempotency_key(key)).await
}

/// Turns a hold into a sale. Returns false if it has expired.
pub async fn pay_hold(client: &Client, (sku, hold_id): (&str, &str)) -> Result<bool, Failure> {
    let mut payment = Transaction::new();
    payment
        .insert(("receipts", sku, hold_id), &Row::new())
        .set_ttl(RECEIPT_TTL)
        .set_label(REPEAT_LABEL);
    payment.delete(("holds", sku, hold_id)).if_exists(true);
    try_commit(client, &payment, TransactionOptions::default()).await
}

/// Returns whether the conditions of `transaction` held, now or in the request that it repeats.
async fn try_commit(
    client: &Client,
    transaction: &Transaction,
    options: TransactionOptions,
) -> Result<bool, Failure> {
    match client.execute_with(transaction, &options).await {
        Err(failure) if failure.error.code == ErrorCode::ConditionFailed => {
            Ok(failure.label.as_deref() == Some(REPEAT_LABEL))
        }
        result => result.map(|_| true),
    }
}
