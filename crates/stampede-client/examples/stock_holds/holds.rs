//! Stock holds that return their units when they expire.
//!
//! Expiry only deletes a row, so a hold is two rows: a lease with `ttl_ms`, and a record of the units,
//! which stays. Payment needs the lease, and returning the units needs its absence. Each deletes the
//! record, and the return also needs it, so exactly one of them happens, however many processes try.
//! Payment leaves a receipt, by which a repeated request is recognized.

use std::time::Duration;

use stampede_client::{
    Client, Comparison, Error, ErrorCode, Failure, IdempotencyKey, Row, Scan, Transaction,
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
        .set_label(REPEAT_LABEL);
    hold.update(("stock", sku)).add("available", -quantity).if_field(
        "available",
        Comparison::Gte,
        quantity,
    );
    hold.put(("leases", sku, hold_id), &Row::new()).set_ttl(duration);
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
    payment.delete(("leases", sku, hold_id)).if_exists(true);
    payment.delete(("holds", sku, hold_id));
    try_commit(client, &payment, TransactionOptions::default()).await
}

/// Returns the units of the expired holds of `sku` to its stock, and returns their number.
pub async fn release_expired_holds(client: &Client, sku: &str) -> Result<i64, Failure> {
    let (mut scan, mut returned_count) = (Scan::new().with_limit(100), 0);
    loop {
        let mut listing = Transaction::new();
        listing.scan("holds", sku, &scan);
        let results = client.execute(&listing).await?.decode_results(&listing);
        let results = results.expect("the results match the operations");
        let page = results[0].get_page().expect("a scan returns a page");
        for hold in &page.rows {
            let quantity = hold.row.get_integer("quantity").unwrap_or(0);
            let mut release = Transaction::new();
            release.check(("leases", sku, &hold.sort_key)).if_exists(false);
            release.delete(("holds", sku, &hold.sort_key)).if_version(hold.version);
            release.update(("stock", sku)).add("available", quantity);
            if try_commit(client, &release, TransactionOptions::default()).await? {
                returned_count += quantity;
            }
        }
        let Some(cursor) = page.get_cursor() else { return Ok(returned_count) };
        scan = scan.with_cursor(cursor);
    }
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
