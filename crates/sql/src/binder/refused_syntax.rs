//! Refuses constructs by their tokens, where the parser or name resolution would report only a symptom.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::error::{Result, bail};
use crate::tokens::is_keyword;

const TEXT_SEARCH_FUNCTIONS: &str = "to_tsvector to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery \
    ts_rank ts_rank_cd ts_headline setweight";

const TEXT_SEARCH_MESSAGE: &str = "full-text search is not supported, because its result depends on the database's \
    dictionaries; use ILIKE '%' || :search || '%', or run the search in PostgreSQL and subscribe to the rows that it \
    finds with id = ANY(:ids)";

pub(super) fn check_refused_syntax(tokens: &[TokenWithSpan]) -> Result<()> {
    for start in 0..tokens.len() {
        let get_token = |offset: usize| tokens.get(start + offset).map_or(&Token::EOF, |it| &it.token);
        let is_any = |offset, words: &str| words.split_ascii_whitespace().any(|it| is_keyword(get_token(offset), it));
        let (offset, message) = match get_token(0) {
            Token::AtAt => (0, TEXT_SEARCH_MESSAGE),
            Token::DoubleColon if is_any(1, "tsvector tsquery") => (1, TEXT_SEARCH_MESSAGE),
            _ if get_token(1) == &Token::LParen && is_any(0, TEXT_SEARCH_FUNCTIONS) => (0, TEXT_SEARCH_MESSAGE),
            Token::RParen if is_any(1, "search") && is_any(2, "depth breadth") && is_any(3, "first") => {
                (1, "SEARCH is not supported; select a depth, or an array of the ids on the path, and order by that")
            }
            Token::RParen
                if is_any(1, "cycle") && (is_any(3, "set") || get_token(3) == &Token::Comma && is_any(5, "set")) =>
            {
                (1, "CYCLE is not supported; select an array of the ids on the path, and test id <> ALL(path)")
            }
            _ if is_any(0, "row preceding following") && is_any(1, "exclude") => {
                (1, "EXCLUDE is not supported in a frame; subtract the excluded rows from the aggregate")
            }
            Token::Number(..)
                if matches!(get_token(1), Token::Word(word) if word.quote_style.is_none())
                    && tokens[start].span.end == tokens[start + 1].span.start =>
            {
                (0, "a name directly follows this number; write the number in decimal, and a space before an alias")
            }
            previous if is_any(1, "current_role current_schema") && *previous != Token::Period && !is_any(0, "as") => (
                1,
                "this keyword reads the session, which is not supported; for a column of that name, add double quotes",
            ),
            _ => continue,
        };
        bail!(tokens[start + offset].span.start, "{message}");
    }
    Ok(())
}
