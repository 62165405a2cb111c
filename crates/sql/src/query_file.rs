//! Splits `queries.sql` into named statements and reads their annotations.

use std::ops::Range;

use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Whitespace};

use crate::annotation::{Annotation, QueryNames, list_intended_guards, normalize_comment, parse_annotation, split_key};
use crate::defaults::DefaultDeclaration;
use crate::error::{Result, SqlError, bail};
use crate::query::has_claim_prefix;
use crate::query_directory::{is_file_marker, locate_line};
use crate::shapes::{Field, Template};
use crate::source::QUERIES_FILE_NAME;
use crate::tokens::{TokenNormalizer, append_token, tokenize_text};

/// After `-- allow:`, states that a query needs no claim and no guard, unless a query has this name.
const PUBLIC_KEYWORD: &str = "public";

pub(crate) struct QueryText {
    pub name: String,
    pub location: Location,
    /// The name after `-- allow:`.
    pub guard: Option<(String, Location)>,
    /// The names after `-- allow: NAME with`: parameters that the guard may test independently of this query.
    pub declared_guard_parameters: Vec<String>,
    /// Whether the query has `-- allow: public`.
    pub is_public: bool,
    pub defaults: Vec<DefaultDeclaration>,
    filter_fields: Vec<Field>,
    order_fields: Vec<Field>,
    pub template: Option<Template>,
    /// Without whitespace, comments and the final semicolon. Each `:name` is one placeholder token. With a `template`, they
    /// have each of its fields.
    pub tokens: Vec<TokenWithSpan>,
    /// The text of each of `tokens`, with words folded and quoted.
    pub normalized_tokens: Vec<String>,
    /// Refuses this query alone, so that the other queries of a stored application still compile.
    pub error: Option<SqlError>,
}

/// A normalized comment that is not a valid annotation.
struct Comment {
    text: String,
    location: Location,
    /// The query that contains it, or the two between which it stands. May extend beyond the last query.
    query_indexes: Range<usize>,
    /// Set if it is an invalid guard annotation.
    error: Option<SqlError>,
}

pub(crate) fn split_queries(text: &str) -> Result<Vec<QueryText>> {
    let mut queries: Vec<QueryText> = Vec::new();
    let mut comments = Vec::new();
    let mut tokens = tokenize_text(text)?.into_iter();
    // The queries of earlier files are complete.
    let mut file_start_index = 0;
    while let Some(token) = tokens.next() {
        let location = token.span.start;
        let (comment, error) = match (&token.token, queries[file_start_index..].last_mut()) {
            (Token::Whitespace(Whitespace::SingleLineComment { comment, .. }), _) if is_file_marker(comment) => {
                file_start_index = queries.len();
                continue;
            }
            (Token::Whitespace(Whitespace::SingleLineComment { comment, .. }), _) => {
                match apply_annotation(&mut queries, comment, location, text, tokens.as_slice()) {
                    Ok(true) => continue,
                    Err(error) if has_ascii_name_key(comment) => return Err(error),
                    outcome => (comment, outcome.err()),
                }
            }
            (Token::Whitespace(Whitespace::MultiLineComment(comment)), _) => (comment, None),
            (Token::Whitespace(_), _) => continue,
            (_, Some(query)) => {
                query.append_token(token)?;
                continue;
            }
            (_, None) => bail!(location, "a query must follow a line \"-- name: NAME\""),
        };
        let query_indexes = queries.len().saturating_sub(1)..queries.len() + usize::from(is_between_queries(&queries));
        comments.push(Comment { text: normalize_comment(comment), location, query_indexes, error });
    }
    refuse_malformed_annotations(&mut queries, comments);
    let has_public_keyword = queries.iter().all(|query| query.name != PUBLIC_KEYWORD);
    let mut normalizer = TokenNormalizer::new(text);
    for query in &mut queries {
        if has_public_keyword && query.declared_guard_parameters.is_empty() {
            query.is_public = query.guard.take_if(|(name, _)| name == PUBLIC_KEYWORD).is_some();
        }
        query.tokens.pop_if(|token| token.token == Token::SemiColon);
        query.normalized_tokens = query.tokens.iter().map(|token| normalizer.normalize_token(token)).collect();
        if query.tokens.is_empty() {
            query.error = Some(SqlError::new(query.location, format!("query \"{}\" has no statement", query.name)));
        }
        query.apply_template();
    }
    Ok(queries)
}

fn is_between_queries(queries: &[QueryText]) -> bool {
    queries.last().is_none_or(|query| query.tokens.last().is_some_and(|token| token.token == Token::SemiColon))
}

fn has_ascii_name_key(comment: &str) -> bool {
    comment.split_once(':').is_some_and(|(key, _)| key.trim_start_matches('-').trim().eq_ignore_ascii_case("name"))
}

/// Returns whether `tokens` have a statement before the next line `-- name:`.
fn has_unnamed_statement(tokens: &[TokenWithSpan]) -> bool {
    let decide = |token: &TokenWithSpan| match &token.token {
        Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) if has_ascii_name_key(comment) => Some(false),
        Token::Whitespace(_) => None,
        _ => Some(true),
    };
    tokens.iter().find_map(decide).unwrap_or(false)
}

/// Returns whether the line comment is an annotation.
fn apply_annotation(
    queries: &mut Vec<QueryText>,
    comment: &str,
    location: Location,
    text: &str,
    following_tokens: &[TokenWithSpan],
) -> Result<bool> {
    let normalized_comment = normalize_comment(comment);
    if let Some(query) = find_query_of_default(queries, &normalized_comment) {
        query.add_default(comment, location);
        return Ok(true);
    }
    if let Some(query) = queries.last_mut().filter(|query| query.tokens.is_empty())
        && let Some((key, _)) = split_key(&normalized_comment).filter(|(key, _)| key == "filter" || key == "order")
        && let Some(field) = Field::parse(comment, location)
    {
        if key == "filter" { &mut query.filter_fields } else { &mut query.order_fields }.push(field);
        return Ok(true);
    }
    let annotation = parse_annotation(&normalized_comment, location);
    // With full-width characters, `name` may also start a description. It names a query only if nothing else does.
    if split_key(&normalized_comment).is_some_and(|(key, _)| key == "name")
        && !has_ascii_name_key(comment)
        && (annotation.is_err() || !is_between_queries(queries) || !has_unnamed_statement(following_tokens))
    {
        return Ok(false);
    }
    match annotation? {
        None => return Ok(false),
        Some(Annotation::Name(name)) => {
            if let Some(other) = queries.iter().find(|query| query.name == name) {
                let (file_name, line) = locate_line(QUERIES_FILE_NAME, text, other.location.line as usize);
                bail!(location, "query \"{name}\" is already defined at line {line} of {file_name}");
            }
            let (guard, declared_guard_parameters, is_public, tokens, normalized_tokens, error) = Default::default();
            queries.push(QueryText {
                name,
                location,
                guard,
                declared_guard_parameters,
                is_public,
                defaults: Vec::new(),
                filter_fields: Vec::new(),
                order_fields: Vec::new(),
                template: None,
                tokens,
                normalized_tokens,
                error,
            });
        }
        Some(Annotation::Allow { name, parameters }) => {
            let Some(query) = queries.last_mut().filter(|query| query.tokens.is_empty()) else {
                bail!(location, "\"-- allow:\" must be between the line \"-- name: NAME\" and its statement");
            };
            if query.guard.replace((name, location)).is_some() {
                bail!(
                    location,
                    "query \"{}\" already has a guard; combine the conditions in one guard query",
                    query.name
                );
            }
            query.declared_guard_parameters = parameters;
        }
    }
    Ok(true)
}

/// Returns the text after `-- default:` in a normalized comment.
fn strip_default_key(comment: &str) -> Option<&str> {
    split_key(comment).filter(|(key, _)| key == "default").map(|(_, value)| value.trim())
}

/// Returns the query whose header has `comment`, if that starts like a default. `-- default: newest first` is prose.
fn find_query_of_default<'a>(queries: &'a mut [QueryText], comment: &str) -> Option<&'a mut QueryText> {
    let is_default = strip_default_key(comment)?.starts_with(':');
    queries.last_mut().filter(|query| is_default && query.tokens.is_empty())
}

/// Sets the error of each query that one of `comments` may be meant to guard, or to give a default.
fn refuse_malformed_annotations(queries: &mut [QueryText], comments: Vec<Comment>) {
    let used_guards = queries.iter().flat_map(|query| &query.guard).map(|(name, _)| name);
    let possible_guards = queries.iter().filter(|query| query.resembles_guard()).map(|query| &query.name);
    let query_names = QueryNames {
        all: queries.iter().map(|query| query.name.clone()).collect(),
        guards: used_guards.chain(possible_guards).cloned().collect(),
        claim_readers: queries.iter().filter(|query| query.reads_claim()).map(|query| query.name.clone()).collect(),
    };
    for Comment { text, location, query_indexes, error } in comments {
        let end = query_indexes.end.min(queries.len());
        let adjacent_queries = &mut queries[query_indexes.start..end];
        let is_explained = |name: &&str| {
            adjacent_queries
                .last()
                .is_some_and(|query| query.name == *name || query.guard.as_ref().is_some_and(|it| it.0 == *name))
        };
        let mut guards = list_intended_guards(&text, &query_names).into_iter();
        let error = error.or_else(|| {
            let name = guards.find(|name| !is_explained(name))?;
            let message = format!(
                "this comment resembles a guard annotation but is not one; write the line \"-- allow: {name}\" after the \
                 line \"-- name: NAME\", or reword the comment"
            );
            Some(SqlError::new(location, message))
        });
        for query in adjacent_queries.iter_mut().filter(|query| query.error.is_none()) {
            query.error = error.clone().or_else(|| query.find_malformed_default(&text, location));
        }
    }
}

impl QueryText {
    fn apply_template(&mut self) {
        match Template::new(
            &self.tokens,
            std::mem::take(&mut self.filter_fields),
            std::mem::take(&mut self.order_fields),
        ) {
            Ok(None) => {}
            Ok(Some(template)) => {
                self.tokens = template.build_complete_tokens();
                self.normalized_tokens.extend(template.list_normalized_tokens());
                self.template = Some(template);
            }
            Err(error) => _ = self.error.get_or_insert(error),
        }
    }

    /// `comment` is not normalized, since that would change a string literal.
    fn add_default(&mut self, comment: &str, location: Location) {
        let (_, assignment) = comment.split_once([':', '\u{ff1a}']).expect("the comment has a key");
        match DefaultDeclaration::parse(assignment, location) {
            Ok(declaration) => self.defaults.push(declaration),
            Err(error) => _ = self.error.get_or_insert(error),
        }
    }

    /// Returns an error if `comment`, which is not an annotation, assigns a default to a required parameter of this query.
    fn find_malformed_default(&self, comment: &str, location: Location) -> Option<SqlError> {
        let (start, _) = comment.split_once('=')?;
        let words = Vec::from_iter(start.split([':', ' ', '\t']).filter(|word| !word.is_empty()));
        let [key, name] = words[..] else { return None };
        let placeholder = Token::Placeholder(format!(":{name}"));
        let is_intended = start.contains(':')
            && strsim::osa_distance(&key.to_lowercase(), "default") <= 1
            && self.tokens.iter().any(|token| token.token == placeholder)
            && self.defaults.iter().all(|declaration| declaration.name != name);
        let message = format!(
            "this comment resembles a default but is not one; write the line \"-- default: :{name} = value\" between \
             the line \"-- name: NAME\" and its statement, or reword the comment"
        );
        is_intended.then(|| SqlError::new(location, message))
    }

    /// Returns whether the statement has a parameter or claim, and starts like `SELECT 1`, `SELECT true` or `SELECT FROM`.
    fn resembles_guard(&self) -> bool {
        let selects_constant = self.tokens.get(1).is_some_and(|token| match &token.token {
            Token::Word(word) => ["true", "from"].iter().any(|keyword| word.value.eq_ignore_ascii_case(keyword)),
            other => matches!(other, Token::Number(..)),
        });
        selects_constant && self.tokens.iter().any(|token| matches!(token.token, Token::Placeholder(_)))
    }

    pub fn reads_claim(&self) -> bool {
        let is_claim =
            |token: &Token| matches!(token, Token::Placeholder(name) if has_claim_prefix(name.trim_start_matches(':')));
        self.tokens.iter().any(|token| is_claim(&token.token))
    }

    fn append_token(&mut self, token: TokenWithSpan) -> Result<()> {
        if self.tokens.last().is_some_and(|last| last.token == Token::SemiColon) {
            bail!(token.span.start, "query \"{}\" has a second statement; add a line \"-- name: NAME\"", self.name)
        }
        append_token(&mut self.tokens, token);
        Ok(())
    }
}
