//! Transfers between a few `accounts`, whose balances keep their sum. Each adds a row to `postings`.

use itoa::Buffer;
use waybill_client::ColumnType::{Int, Text};
use waybill_client::{Client, Result, Row, encode_command};

use crate::commits::Commit;
use crate::plain_commit::{commit_operations, create_table};
use crate::reply::{ReplyError, ReplyReader, ReplyResult, require_that};
use crate::text::{format_hex, scramble_bits};

const ACCOUNTS: [&[u8]; 8] = [b"a0", b"a1", b"a2", b"a3", b"a4", b"a5", b"a6", b"a7"];
/// No run is long enough to exhaust it, so no transfer conflicts.
const INITIAL_BALANCE: i64 = 1_000_000_000_000;

pub(crate) async fn prepare_accounts(client: &Client) -> Result<()> {
    create_table(client, "accounts", &[("balance", Int)]).await?;
    let columns = [("payer", Text), ("payee", Text), ("amount", Int)];
    create_table(client, "postings", &columns).await?;
    if client.get::<Row>("accounts", ACCOUNTS[0]).await?.is_none() {
        commit_operations(client, |command| {
            for account in ACCOUNTS {
                command.add("INSERT").add("accounts").add(account);
                command.add("1").add("balance").add_integer(INITIAL_BALANCE);
            }
        })
        .await?;
    }
    Ok(())
}

pub(crate) fn encode_transfer(commit: &Commit, id: &[u8], output: &mut Vec<u8>) {
    let [payer_index, distance, amount, ..] = scramble_bits(commit.event_id.0)
        .to_le_bytes()
        .map(usize::from);
    let payee_index: usize = payer_index + 1 + distance % (ACCOUNTS.len() - 1);
    let [payer, payee] = [payer_index, payee_index].map(|index| ACCOUNTS[index % ACCOUNTS.len()]);
    let mut buffer = Buffer::new();
    let debit: &[u8] = buffer.format(-1 - amount as i64).as_bytes();
    let credit: &[u8] = &debit[1..];
    #[rustfmt::skip]
    encode_command(output, &[
        b"COMMIT", id,
        b"REQUIRE", b"accounts", payer, b"balance", b"GE", credit,
        b"INCR", b"accounts", payer, b"balance", debit,
        b"INCR", b"accounts", payee, b"balance", credit,
        b"INSERT", b"postings", &format_hex(commit.event_id.0), b"3",
            b"payer", payer, b"payee", payee, b"amount", credit,
        b"INCR", b"depots", Buffer::new().format(commit.depot).as_bytes(), b"scan_count", b"1",
    ]);
}

/// Checks the result of a scan of `accounts`.
pub(crate) fn check_balances(reply: &mut ReplyReader) -> ReplyResult<()> {
    let mut sum: i64 = 0;
    for _ in 0..reply.read_array_length()? {
        let has_balance: bool =
            reply.read_row_header()?.1 == 1 && reply.read_string()? == b"balance";
        require_that(has_balance, "an account has wrong columns")?;
        let digits: &str = str::from_utf8(reply.read_string()?).unwrap_or_default();
        let balance = digits
            .parse()
            .or(Err(ReplyError::Unexpected("a balance is no integer")));
        sum = sum.saturating_add(balance?);
    }
    require_that(
        sum == INITIAL_BALANCE * ACCOUNTS.len() as i64,
        "the sum of the balances has changed",
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply::encode_row;

    #[test]
    fn rejects_half_a_transfer() {
        let check_changes = |changes: [i64; 8]| {
            let mut reply: Vec<u8> = b"*8\r\n".to_vec();
            for (account, change) in ACCOUNTS.iter().zip(changes) {
                let balance: String = (INITIAL_BALANCE + change).to_string();
                encode_row(&mut reply, account, &[b"balance", balance.as_bytes()]);
            }
            check_balances(&mut ReplyReader::new(&reply))
        };
        assert_eq!(check_changes([-5, 5, 0, 0, 0, 0, 0, 0]), Ok(()));
        let result = check_changes([-5, 0, 0, 0, 0, 0, 0, 0]);
        assert!(matches!(result, Err(ReplyError::Unexpected(_))));
    }
}
