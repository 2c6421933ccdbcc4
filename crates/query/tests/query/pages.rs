//! `FIND` by key.

use std::collections::BTreeMap;

use rand::prelude::*;
use waybill_query::WorkBudget;

use crate::harness::{Primary, generate_puts};
use crate::reader::{find_rows, get_error, read_all_pages, read_page};

pub fn generate_text(random: &mut StdRng) -> String {
    let length = random.random_range(1..4);
    String::from_iter((0..length).map(|_| ['\0', '\x01', '/', 'a'].choose(random).unwrap()))
}

/// Returns a `WHERE` on the column `n`, and its test of a value.
pub fn generate_condition(random: &mut StdRng) -> (String, impl Fn(Option<i64>) -> bool + use<>) {
    let keyword = *["EQ", "NE", "LT", "LE", "GT", "GE"].choose(random).unwrap();
    let right = random.random_range(-3..12);
    let accepts_value = move |left: Option<i64>| match (keyword, left) {
        ("NE", _) => left != Some(right),
        (_, None) => false,
        ("EQ", Some(left)) => left == right,
        ("LT", Some(left)) => left < right,
        ("LE", Some(left)) => left <= right,
        ("GT", Some(left)) => left > right,
        (_, Some(left)) => left >= right,
    };
    (format!(" WHERE n {keyword} {right}"), accepts_value)
}

/// Returns some of `PREFIX`, `FROM` and `BEFORE`, and their test of a text.
pub fn generate_bounds(random: &mut StdRng) -> (String, impl Fn(&str) -> bool + use<>) {
    let mut bounds =
        Vec::from(["PREFIX", "FROM", "BEFORE"].map(|key| (key, generate_text(random))));
    bounds.retain(|_| random.random_bool(0.3));
    let options = bounds
        .iter()
        .map(|(keyword, bound)| format!(" {keyword} {bound}"));
    (options.collect(), move |text: &str| {
        bounds.iter().all(|(keyword, bound)| match *keyword {
            "PREFIX" => text.starts_with(bound),
            "FROM" => text >= bound.as_str(),
            _ => text < bound.as_str(),
        })
    })
}

/// Checks that pages of random sizes yield `expected` or, with `REV`, its reverse.
pub fn assert_pages_match(
    primary: &Primary,
    random: &mut StdRng,
    mut options: String,
    mut expected: Vec<String>,
) {
    if random.random() {
        options += " REV";
        expected.reverse();
    }
    let budget = WorkBudget {
        examined_row_count: random.random_range(1..40),
        examined_bytes: random.random_range(1..400),
        found_bytes: random.random_range(1..400),
    };
    let (view, limit) = (primary.database.get_view(), random.random_range(1..20));
    let (count, _) = read_all_pages(&view, &options, "COUNT", budget);
    let (_, rows) = read_all_pages(&view, &options, &format!("LIMIT {limit}"), budget);
    assert_eq!((count, rows), (expected.len(), expected), "{options:?}");
}

#[test]
fn pages_of_any_size_yield_the_rows_of_a_model() {
    let (primary, mut model) = (Primary::create(), BTreeMap::new());
    let random = &mut StdRng::seed_from_u64(1);
    for step in 0..600 {
        let (key, n) = (generate_text(random), random.random_range(-3..12));
        match random.random_range(0..5) {
            0 => (
                primary.commit(&format!("COMMIT - DELETE t {key}")),
                model.remove(&key),
            ),
            1 => (
                primary.commit(&format!("COMMIT - PUT t {key} 1 s x")),
                model.insert(key, None),
            ),
            _ => (
                primary.commit(&format!("COMMIT - PUT t {key} 2 n {n} s x")),
                model.insert(key, Some(n)),
            ),
        };
        if step % 100 == 50 {
            primary.take_checkpoint();
        }
        let (mut options, accepts_key) = generate_bounds(random);
        let conditions = Vec::from_iter((0..step % 3).map(|_| generate_condition(random)));
        options.extend(conditions.iter().map(|condition| &*condition.0));
        let expected = (model.iter())
            .filter(|(key, n)| accepts_key(key) && conditions.iter().all(|test| test.1(**n)))
            .map(|(key, n)| {
                let n = n.map_or(String::new(), |n| format!("{n},"));
                format!("{}={n}x", key.as_bytes().escape_ascii())
            });
        assert_pages_match(&primary, random, format!("t{options}"), expected.collect());
    }
}

#[test]
fn each_part_of_the_budget_ends_a_page_with_a_cursor() {
    let primary = Primary::create();
    primary.commit(&format!("COMMIT - {}", generate_puts("k", 10)));
    let (view, unlimited) = (primary.database.get_view(), WorkBudget::default());
    let budgets = [
        WorkBudget {
            examined_row_count: 3,
            ..unlimited
        },
        WorkBudget {
            examined_bytes: 2500,
            ..unlimited
        },
        WorkBudget {
            found_bytes: 2500,
            ..unlimited
        },
    ];
    for budget in budgets {
        let (page, rows) = read_page(&view, "t LIMIT 100", budget).unwrap();
        assert_eq!((page.cursor.is_some(), rows.len()), (true, 3), "{budget:?}");
    }
    let (page, _) = read_page(&view, "t WHERE n EQ 1 LIMIT 100", budgets[0]).unwrap();
    assert_eq!((page.cursor.is_some(), page.row_count), (true, 0));
    let (page, _) = read_page(&view, "t COLUMNS 0 LIMIT 100", budgets[2]).unwrap();
    assert_eq!((page.cursor, page.row_count), (None, 10));
}

#[test]
fn columns_select_values_but_not_rows() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 2 n 1 s x PUT t b 1 s y");
    let view = primary.database.get_view();
    assert_eq!(find_rows(&view, "t COLUMNS 1 n"), ["a=1", "b="]);
    assert_eq!(find_rows(&view, "t COLUMNS 1 s WHERE n EQ 1"), ["a=x"]);
    assert_eq!(find_rows(&view, "t COLUMNS 2 s n"), ["a=1,x", "b=y"]);
}

#[test]
fn errors_name_their_cause() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 0 PUT t b 0");
    primary.commit("TABLE.CREATE u n INT");
    let view = primary.database.get_view();
    let (page, _) = read_page(&view, "t LIMIT 1", WorkBudget::default()).unwrap();
    let cursor = page.cursor.unwrap();
    for (arguments, expected) in [
        ("t WHERE x EQ 1 COUNT", "no such column \"x\""),
        (
            "t WHERE n EQ 1.5 COUNT",
            "column n has type INT, and \"1.5\"",
        ),
        (
            "t WHERE n = 1 COUNT",
            "expected EQ, NE, LT, LE, GT or GE, got \"=\"",
        ),
        ("t COLUMNS 1 x LIMIT 1", "no such column \"x\""),
        ("t COLUMNS 4 n LIMIT 1", "is 4, but only 3 arguments follow"),
        ("t FROM a FROM b COUNT", "at most once, got \"FROM\""),
        ("t COLUMNS 3 s n s LIMIT 1", "column \"s\" is given twice"),
        ("t PACKED LIMIT 1", "PACKED needs COLUMNS"),
        ("t LIMIT 0", "must be at least 1"),
        ("t REV", "missing argument: LIMIT or COUNT"),
        ("t CURSOR 0 COUNT", "CURSOR \"0\" was not returned"),
        (&format!("t REV CURSOR {cursor} COUNT"), "was not returned"),
        (&format!("u CURSOR {cursor} COUNT"), "was not returned"),
        (
            &format!("t{} COUNT", " WHERE n EQ 1".repeat(65)),
            "at most 64",
        ),
    ] {
        let error = get_error(&view, arguments);
        assert!(
            error.starts_with("ERR ") && error.contains(expected),
            "{error}"
        );
    }
}
