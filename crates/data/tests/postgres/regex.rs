//! Every accepted regular expression matches the texts that it matches in PostgreSQL.

use livejoin_data::{Bump, Datum, Expr, RegularExpression, resolve_operator};
use livejoin_test_postgres::TestPostgres;
use rand::prelude::*;

const PIECES: &str = r"a b A Z é É 1 _ - - . ^ $ | ( (?: ) ) [ [ [^ ] ] ] * + ? {2} {0,1} {1,} {0} { } \d \D \w \W \s \S \. \\ \n
    \y \m \M \A \Z \b \1 [:upper:] [:lower:] [:alpha:] [:punct:] [:space:] [:word:] & ~ : (a|b*) [Z-a] [^a]";
const CHARACTERS: [char; 18] =
    ['a', 'a', 'b', 'A', 'B', 'z', 'é', 'É', '1', '_', '-', '.', ' ', '\n', '\u{b}', ']', '\\', '\u{212a}'];

#[test]
fn match_regular_expressions_like_postgres() {
    let server = TestPostgres::start();
    let (mut client, rng) = (server.connect(), &mut StdRng::seed_from_u64(1));
    let (pieces, mut outcome_counts) = (Vec::from_iter(PIECES.split_whitespace()), [0, 0]);
    for _ in 0..20_000 {
        let pattern = String::from_iter((0..rng.random_range(0..7)).map(|_| *pieces.choose(rng).unwrap()));
        let operator = *["~", "~*"].choose(rng).unwrap();
        if RegularExpression::compile(&pattern, operator == "~*").is_err() {
            continue;
        }
        let texts =
            [(); 20].map(|()| String::from_iter((0..rng.random_range(0..4)).map(|_| CHARACTERS.choose(rng).unwrap())));
        let rows = client.query(&format!("SELECT unnest($1::text[]) {operator} $2"), &[&&texts[..], &pattern]);
        for (text, row) in texts.iter().zip(rows.unwrap_or_else(|error| panic!("{pattern:?}: {error:?}"))) {
            let call =
                resolve_operator::<()>(operator, vec![Expr::new_string(text), Expr::new_string(&pattern)]).unwrap();
            let is_match = call.evaluate(&|_| Datum::Null, &Bump::new()).unwrap().is_true();
            assert_eq!(is_match, row.get::<_, bool>(0), "{text:?} {operator} {pattern:?}");
            outcome_counts[usize::from(is_match)] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 10_000), "{outcome_counts:?}");
}
