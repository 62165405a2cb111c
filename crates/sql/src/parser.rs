//! Runs `sqlparser` within the limits of one query, and attaches locations to its errors.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Word};

use crate::error::{Result, bail};
use crate::limits::{NESTING_DEPTH_MAX, TOKEN_COUNT_MAX, create_nesting_error};
use crate::tokens::{get_string_value, is_keyword};

/// The parser builds a chain such as `a OR b OR c` as a tree with up to one level per token, and cloning, comparing and
/// dropping the tree recurse. Only the used part of a stack takes memory.
const STACK_BYTES_PER_TOKEN: usize = 16 << 10;

/// For the recursion that `NESTING_DEPTH_MAX` bounds.
const BASE_STACK_BYTES: usize = 2 << 20;

/// Runs `operation` on a stack that suffices for any syntax tree of `tokens`. The tree must not outlive it.
pub(crate) fn run_with_syntax_stack<T>(tokens: &[TokenWithSpan], operation: impl FnOnce() -> T) -> T {
    let stack_bytes = BASE_STACK_BYTES + tokens.len().min(TOKEN_COUNT_MAX) * STACK_BYTES_PER_TOKEN;
    stacker::maybe_grow(stack_bytes, stack_bytes, operation)
}

/// Applies `parse` to `tokens`, which must be non-empty, free of whitespace, and consumed entirely.
pub(crate) fn parse_tokens<T>(
    tokens: &[TokenWithSpan],
    parse: impl FnOnce(&mut Parser<'_>) -> Result<T, ParserError>,
) -> Result<T> {
    check_limits(tokens)?;
    let end = tokens.last().map_or(Location::empty(), |token| token.span.end);
    let locate_token = |token: &TokenWithSpan| if token.token == Token::EOF { end } else { token.span.start };
    let mut parser = Parser::new(&PostgreSqlDialect {})
        .with_recursion_limit(8 * NESTING_DEPTH_MAX)
        .with_tokens_with_locations(normalize_tokens(tokens));
    let result = parse(&mut parser);
    let next = parser.peek_token();
    match result {
        Ok(value) if next.token == Token::EOF => Ok(value),
        Ok(_) => bail!(next.span.start, "syntax error at \"{}\"", next.token),
        Err(ParserError::RecursionLimitExceeded) => Err(create_nesting_error(locate_token(&next))),
        Err(ParserError::ParserError(message) | ParserError::TokenizerError(message)) => {
            let (message, location) = split_location(&message).unwrap_or((&message, locate_token(&next)));
            bail!(
                location,
                "syntax error: {}",
                message
                    .replacen("Expected:", "Expected", 1)
                    .replacen("Expected", "expected", 1)
                    .replace("found:", "found")
            )
        }
    }
}

/// Rewrites the constructs that `sqlparser` would read differently from PostgreSQL.
fn normalize_tokens(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut output = Vec::with_capacity(tokens.len());
    // Per open parenthesis, whether it starts the subquery of `NOT EXISTS`.
    let mut open_parentheses = Vec::new();
    for (index, TokenWithSpan { token, span }) in tokens.iter().enumerate() {
        let get_token = |offset| {
            index.checked_add_signed(offset).and_then(|index| tokens.get(index)).map_or(&Token::EOF, |it| &it.token)
        };
        let is_not_exists = |offset| {
            is_keyword(get_token(offset - 1), "not")
                && is_keyword(get_token(offset), "exists")
                && get_token(offset + 1) == &Token::LParen
        };
        let is_name = is_keyword(get_token(-1), "as") || get_token(-1) == &Token::Period;
        let is_type = get_token(-1) == &Token::DoubleColon || get_string_value(get_token(1)).is_some();
        let replacement = match token {
            // The parser would take this operator for a column alias.
            _ if is_keyword(token, "isnull") && !is_name => ["IS", "NULL"].map(Token::make_keyword).into(),
            // It would take the column in `interval - x` for the start of a literal.
            Token::Word(word) if is_keyword(token, "interval") && !is_type => {
                vec![Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() })]
            }
            // These are keywords only in other dialects.
            Token::Word(word)
                if matches!(word.keyword, Keyword::TOP | Keyword::SEMI | Keyword::ANTI)
                    && !matches!(get_token(1), Token::Number(..)) =>
            {
                vec![Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() })]
            }
            Token::CustomBinaryOperator(name) if name == "<>-" => vec![Token::Neq, Token::Minus],
            Token::CustomBinaryOperator(name) if name == "<>+" => vec![Token::Neq, Token::Plus],
            // It would bind `NOT EXISTS (...)` more tightly than a following operator, so `EXISTS` gets parentheses.
            _ if is_not_exists(0) => vec![Token::LParen, token.clone()],
            Token::LParen => {
                open_parentheses.push(is_not_exists(-1));
                vec![Token::LParen]
            }
            Token::RParen => vec![Token::RParen; if open_parentheses.pop() == Some(true) { 2 } else { 1 }],
            _ => vec![token.clone()],
        };
        output.extend(replacement.into_iter().map(|token| TokenWithSpan::new(token, *span)));
    }
    output
}

/// Refuses evident nesting before parsing: at its own limit, the parser backtracks and reports a syntax error.
fn check_limits(tokens: &[TokenWithSpan]) -> Result<()> {
    if let Some(token) = tokens.get(TOKEN_COUNT_MAX) {
        bail!(token.span.start, "the statement exceeds the limit of {TOKEN_COUNT_MAX} tokens");
    }
    let (mut depth, mut negation_count) = (0_usize, 0);
    for TokenWithSpan { token, span } in tokens {
        if matches!(token, Token::LParen | Token::LBracket) || is_keyword(token, "case") {
            depth += 1;
        } else if matches!(token, Token::RParen | Token::RBracket) || is_keyword(token, "end") {
            depth = depth.saturating_sub(1);
        }
        negation_count = if is_keyword(token, "not") { negation_count + 1 } else { 0 };
        if depth + negation_count > NESTING_DEPTH_MAX {
            return Err(create_nesting_error(span.start));
        }
    }
    Ok(())
}

/// Splits off the suffix with which `sqlparser` reports a location.
fn split_location(message: &str) -> Option<(&str, Location)> {
    let (message, suffix) = message.rsplit_once(" at Line: ")?;
    let (line, column) = suffix.split_once(", Column: ")?;
    Some((message, Location::new(line.parse().ok()?, column.parse().ok()?)))
}
