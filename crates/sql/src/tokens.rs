//! Tokenization, and a cursor for the statements of which only a part matters.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};

use crate::error::{Result, SqlError};

/// Returns the value of a string literal, in any of its syntaxes.
pub(crate) fn get_string_value(token: &Token) -> Option<&str> {
    match token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => {
            Some(text)
        }
        Token::DollarQuotedString(text) => Some(&text.value),
        _ => None,
    }
}

pub(crate) fn tokenize_text(text: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text)
        .tokenize_with_location()
        .map_err(|error| SqlError::new(error.location, format!("syntax error: {}", error.message)))?;
    let mut output = Vec::with_capacity(tokens.len());
    for token in tokens {
        output.push(token);
        merge_unicode_identifier(&mut output)?;
    }
    Ok(output)
}

/// Replaces a final `U&"..."`, which the tokenizer reads as an operation, by the identifier that it denotes.
fn merge_unicode_identifier(tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    if let [.., prefix, ampersand, TokenWithSpan { token: Token::Word(word), span }] = tokens.as_slice()
        && is_keyword(&prefix.token, "u")
        && ampersand.token == Token::Ampersand
        && word.quote_style == Some('"')
    {
        let span = prefix.span.union(span);
        let literal = tokenize_text(&format!("U&'{}'", word.value.replace('\'', "''"))).unwrap_or_default();
        let [TokenWithSpan { token: Token::UnicodeStringLiteral(name), .. }] = literal.as_slice() else {
            return Err(SqlError::new(span.start, "syntax error: the identifier has an invalid Unicode escape"));
        };
        tokens.truncate(tokens.len() - 3);
        tokens.push(TokenWithSpan::new(Token::make_word(name, Some('"')), span));
    }
    Ok(())
}

pub(crate) fn tokenize_without_whitespace(text: &str) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = tokenize_text(text)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    Ok(tokens)
}

/// Appends `token`, and merges `:name` into one placeholder.
pub(crate) fn append_token(tokens: &mut Vec<TokenWithSpan>, token: TokenWithSpan) {
    match (tokens.last_mut(), &token.token) {
        (Some(previous), Token::Word(word))
            if previous.token == Token::Colon && previous.span.end == token.span.start =>
        {
            let span = Span::new(previous.span.start, token.span.end);
            *previous = TokenWithSpan::new(Token::Placeholder(format!(":{}", word.value)), span);
        }
        _ => tokens.push(token),
    }
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns a text that both this tokenizer and PostgreSQL read as `token`.
pub(crate) fn format_token(token: &Token) -> String {
    match (token, get_string_value(token)) {
        (Token::Word(word), _) if word.quote_style.is_some() => quote_identifier(&word.value),
        (_, Some(text)) => format!("'{}'", text.replace('\'', "''")),
        _ => token.to_string(),
    }
}

/// Separates the tokens that were not adjacent by one space.
pub(crate) fn format_tokens(tokens: &[TokenWithSpan]) -> String {
    let mut text = String::new();
    for (index, token) in tokens.iter().enumerate() {
        text.extend((index > 0 && tokens[index - 1].span.end != token.span.start).then_some(' '));
        text += &format_token(&token.token);
    }
    text
}

/// Folds an unquoted identifier to lowercase, as PostgreSQL does.
pub(crate) fn fold_identifier(value: &str, quote_style: Option<char>) -> String {
    if quote_style.is_some() { value.to_owned() } else { value.to_ascii_lowercase() }
}

/// Joins the parts of a qualified name. The schemas `public` and `pg_catalog` are omitted.
pub(crate) fn join_name(parts: &[String]) -> String {
    match parts {
        [schema, name] if schema == "public" || schema == "pg_catalog" => name.clone(),
        _ => parts.join("."),
    }
}

/// Returns whether PostgreSQL analyzes the `body` of a function when it creates it, as it does unless that is a string.
pub(crate) fn is_parsed_body(body: &str) -> bool {
    tokenize_without_whitespace(body)
        .is_ok_and(|tokens| Cursor::new(&tokens).starts_with_any(&["return", "begin atomic"]))
}

pub(crate) fn is_keyword(token: &Token, keyword: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword))
}

/// Returns the text of tokens from their source, so that it does not depend on how the parser library prints them.
pub(crate) struct TokenNormalizer<'a> {
    remainder: std::str::Chars<'a>,
    /// The start of `remainder`.
    location: Location,
}

impl<'a> TokenNormalizer<'a> {
    pub fn new(source: &'a str) -> Self {
        Self { remainder: source.chars(), location: Location::new(1, 1) }
    }

    /// `token` must follow the tokens of earlier calls.
    pub fn normalize_token(&mut self, token: &TokenWithSpan) -> String {
        match &token.token {
            Token::Word(word) => quote_identifier(&fold_identifier(&word.value, word.quote_style)),
            Token::Placeholder(name) => name.clone(),
            _ => {
                self.read_until(token.span.start);
                self.read_until(token.span.end).to_owned()
            }
        }
    }

    fn read_until(&mut self, end: Location) -> &'a str {
        let text = self.remainder.as_str();
        while self.location < end
            && let Some(character) = self.remainder.next()
        {
            let Location { line, column } = self.location;
            self.location =
                if character == '\n' { Location::new(line + 1, 1) } else { Location::new(line, column + 1) };
        }
        &text[..text.len() - self.remainder.as_str().len()]
    }
}

/// Reads a slice of tokens that has no whitespace.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub tokens: &'a [TokenWithSpan],
    end: Location,
}

impl<'a> Cursor<'a> {
    pub fn new(tokens: &'a [TokenWithSpan]) -> Self {
        Self { tokens, end: tokens.last().map_or(Location::empty(), |token| token.span.end) }
    }

    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty()
    }

    pub fn get_location(&self) -> Location {
        self.tokens.first().map_or(self.end, |token| token.span.start)
    }

    pub fn peek_token(&self) -> &'a Token {
        self.tokens.first().map_or(&Token::EOF, |token| &token.token)
    }

    pub fn read_token(&mut self) -> &'a Token {
        self.tokens.split_off_first().map_or(&Token::EOF, |token| &token.token)
    }

    pub fn consume_token(&mut self, expected: &Token) -> bool {
        self.peek_token() == expected && self.tokens.split_off_first().is_some()
    }

    /// Consumes the space-separated `keywords` if they all follow.
    pub fn consume_keywords(&mut self, keywords: &str) -> bool {
        let mut cursor = *self;
        let is_match = keywords.split(' ').all(|keyword| is_keyword(cursor.read_token(), keyword));
        if is_match {
            *self = cursor;
        }
        is_match
    }

    pub fn consume_any(&mut self, alternatives: &[&str]) -> bool {
        alternatives.iter().any(|keywords| self.consume_keywords(keywords))
    }

    pub fn starts_with_any(mut self, alternatives: &[&str]) -> bool {
        self.consume_any(alternatives)
    }

    /// Returns whether `keywords` occur outside brackets.
    pub fn has_keywords(mut self, keywords: &str) -> bool {
        self.read_until(|rest| rest.starts_with_any(&[keywords]));
        !self.is_empty()
    }

    pub fn expect_keywords(&mut self, keywords: &str) -> Result<()> {
        if self.consume_keywords(keywords) { Ok(()) } else { Err(self.create_syntax_error(&keywords.to_uppercase())) }
    }

    pub fn create_syntax_error(&self, expected: &str) -> SqlError {
        let found = if self.is_empty() { "nothing".to_owned() } else { format!("\"{}\"", self.peek_token()) };
        SqlError::new(self.get_location(), format!("syntax error: expected {expected}, found {found}"))
    }

    pub fn expect_end(&self, expected: &str) -> Result<()> {
        if self.is_empty() { Ok(()) } else { Err(self.create_syntax_error(expected)) }
    }

    pub fn read_identifier(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek_token() else { return Err(self.create_syntax_error("a name")) };
        self.read_token();
        Ok(fold_identifier(&word.value, word.quote_style))
    }

    pub fn read_qualified_name(&mut self) -> Result<String> {
        Ok(join_name(&self.read_name_parts()?))
    }

    pub fn read_name_parts(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.read_identifier()?];
        while self.consume_token(&Token::Period) {
            parts.push(self.read_identifier()?);
        }
        Ok(parts)
    }

    /// Reads up to the end, or to the first token outside brackets at which `is_end` holds.
    pub fn read_until(&mut self, mut is_end: impl FnMut(Self) -> bool) -> Self {
        let start = self.tokens;
        let mut depth = 0_usize;
        while !self.is_empty() && (depth > 0 || !is_end(*self)) {
            match self.read_token() {
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
        Self { tokens: &start[..start.len() - self.tokens.len()], end: self.get_location() }
    }

    /// As [`Self::read_until`], but reads at least one token, and does not stop between `CASE` and `END`.
    pub fn read_expression_until(&mut self, is_end: impl Fn(Self) -> bool) -> Self {
        let (token_count, mut case_depth) = (self.tokens.len(), 0_usize);
        self.read_until(|rest| {
            let is_outside = case_depth == 0 && rest.tokens.len() < token_count;
            case_depth += usize::from(rest.starts_with_any(&["case"]));
            case_depth = case_depth.saturating_sub(usize::from(rest.starts_with_any(&["end"])));
            is_outside && is_end(rest)
        })
    }

    /// Reads the remaining tokens as comma-separated elements.
    pub fn read_elements(&mut self) -> Vec<Self> {
        let mut elements = Vec::new();
        let mut has_next = !self.is_empty();
        while has_next {
            elements.push(self.read_until(|cursor| cursor.peek_token() == &Token::Comma));
            has_next = self.consume_token(&Token::Comma);
        }
        elements
    }

    /// Reads the remaining tokens as comma-separated names, and returns their significant parts.
    pub fn read_names(&mut self) -> Result<Vec<String>> {
        let read_name = |mut element: Self| {
            let name = element.read_identifier()?;
            element.expect_end("\",\"").map(|()| livejoin_data::truncate_name(&name).to_owned())
        };
        self.read_elements().into_iter().map(read_name).collect()
    }

    /// Reads a comma-separated list in parentheses.
    pub fn read_list(&mut self) -> Result<Vec<Self>> {
        if !self.consume_token(&Token::LParen) {
            return Err(self.create_syntax_error("\"(\""));
        }
        let elements = self.read_until(|cursor| cursor.peek_token() == &Token::RParen).read_elements();
        if self.consume_token(&Token::RParen) { Ok(elements) } else { Err(self.create_syntax_error("\")\"")) }
    }

    /// Skips a list in parentheses, if one follows.
    pub fn skip_list(&mut self) -> Result<()> {
        if self.peek_token() == &Token::LParen {
            self.read_list()?;
        }
        Ok(())
    }
}
