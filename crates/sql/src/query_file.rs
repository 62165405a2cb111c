//! Splits `queries.sql` into named statements and reads their annotations.

use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Whitespace};

use crate::error::{Result, bail};
use crate::tokens::tokenize_text;

pub(crate) struct QueryText {
    pub name: String,
    pub location: Location,
    /// The name after `-- allow:`.
    pub guard: Option<(String, Location)>,
    /// The names after `-- allow: NAME with`: parameters that the guard may test independently of this query.
    pub declared_guard_parameters: Vec<String>,
    /// Without whitespace, comments and the final semicolon. Each `:name` is one placeholder token.
    pub tokens: Vec<TokenWithSpan>,
}

pub(crate) fn split_queries(text: &str) -> Result<Vec<QueryText>> {
    let mut queries: Vec<QueryText> = Vec::new();
    for token in tokenize_text(text)? {
        match (&token.token, queries.last_mut()) {
            (Token::Whitespace(Whitespace::SingleLineComment { comment, .. }), _) => {
                apply_annotation(&mut queries, comment, token.span.start)?;
            }
            (Token::Whitespace(Whitespace::MultiLineComment(comment)), _)
                if comment.trim_start().to_ascii_lowercase().starts_with("allow:") =>
            {
                bail!(token.span.start, "the guard annotation must be a line comment: \"-- allow: NAME\"")
            }
            (Token::Whitespace(_), _) => {}
            (_, Some(query)) => query.append_token(token)?,
            (_, None) => bail!(token.span.start, "a query must follow a line \"-- name: NAME\""),
        }
    }
    for query in &mut queries {
        query.tokens.pop_if(|token| token.token == Token::SemiColon);
        if query.tokens.is_empty() {
            bail!(query.location, "query \"{}\" has no statement", query.name);
        }
    }
    Ok(queries)
}

fn apply_annotation(queries: &mut Vec<QueryText>, comment: &str, location: Location) -> Result<()> {
    if let [key, name] | [key, name, "with", _, ..] = comment.split_whitespace().collect::<Vec<_>>()[..]
        && key.eq_ignore_ascii_case("allow")
        && !name.contains(':')
    {
        bail!(location, "the guard annotation needs a colon: \"-- allow: {name}\"");
    }
    let Some((key, value)) = comment.split_once(':') else { return Ok(()) };
    let key = key.trim_start_matches('-').trim().to_ascii_lowercase();
    if key != "name" && key != "allow" {
        // A misspelled guard annotation must not leave the query unprotected.
        let is_guard_synonym = key == "guard" && value.split_whitespace().count() == 1;
        if strsim::osa_distance(&key, "allow") <= 1 || key == "allowed" || is_guard_synonym {
            bail!(location, "unknown annotation \"{key}\"; did you mean \"allow\"?");
        }
        return Ok(());
    }
    let (name, declared_parameters) = match value.split_whitespace().collect::<Vec<_>>()[..] {
        [name, with, ref list @ ..] if key == "allow" && with.eq_ignore_ascii_case("with") => {
            (name.to_owned(), parse_parameter_list(&list.join(" "), location)?)
        }
        _ => (value.trim().to_owned(), Vec::new()),
    };
    if name.is_empty() || !name.chars().all(|character| character.is_alphanumeric() || "_-.".contains(character)) {
        bail!(location, "\"{name}\" is not a query name: use letters, digits, \"_\", \"-\" and \".\"");
    }
    if key == "name" {
        if let Some(other) = queries.iter().find(|query| query.name == name) {
            bail!(location, "query \"{name}\" is already defined at line {}", other.location.line);
        }
        queries.push(QueryText {
            name,
            location,
            guard: None,
            declared_guard_parameters: Vec::new(),
            tokens: Vec::new(),
        });
        return Ok(());
    }
    let Some(query) = queries.last_mut().filter(|query| query.tokens.is_empty()) else {
        bail!(location, "\"-- allow:\" must be between the line \"-- name: NAME\" and its statement");
    };
    if query.guard.replace((name, location)).is_some() {
        bail!(location, "query \"{}\" already has a guard; combine the conditions in one guard query", query.name);
    }
    query.declared_guard_parameters = declared_parameters;
    Ok(())
}

/// Parses `:first, :second` into names without colons.
fn parse_parameter_list(text: &str, location: Location) -> Result<Vec<String>> {
    let parse_name = |element: &str| match element.trim().strip_prefix(':') {
        Some(name) if !name.is_empty() && !name.contains(' ') => Ok(name.to_owned()),
        _ => bail!(location, "expected parameters after \"with\", as in \"with :secret, :code\", found \"{text}\""),
    };
    text.split(',').map(parse_name).collect()
}

impl QueryText {
    fn append_token(&mut self, token: TokenWithSpan) -> Result<()> {
        match (self.tokens.last_mut(), &token.token) {
            (Some(TokenWithSpan { token: Token::SemiColon, .. }), _) => {
                bail!(token.span.start, "query \"{}\" has a second statement; add a line \"-- name: NAME\"", self.name)
            }
            (Some(previous), Token::Word(word))
                if previous.token == Token::Colon && previous.span.end == token.span.start =>
            {
                let span = Span::new(previous.span.start, token.span.end);
                *previous = TokenWithSpan::new(Token::Placeholder(format!(":{}", word.value)), span);
            }
            _ => self.tokens.push(token),
        }
        Ok(())
    }
}
