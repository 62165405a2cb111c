//! Verification of JSON Web Tokens. The caller supplies the time, so verification is deterministic.
//!
//! A key verifies only the algorithm that it declares, or else those of its own family, so a public key is never used
//! as an HMAC secret.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation};
use livejoin_data::escape_reserved_keys;
use livejoin_protocol::client::error_code;
use livejoin_sql::JsonObject;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::ClientError;

/// RFC 7518 requires an HS256 key of at least the hash's size.
const SECRET_BYTES_MIN: usize = 32;

/// Bounds the memory that a connection's claims take.
const TOKEN_BYTES_MAX: usize = 16 << 10;

/// How far the issuer's clock may be ahead when `nbf` is checked. `exp` has no tolerance.
const NOT_BEFORE_TOLERANCE_S: u64 = 60;

/// How long a key set stays in use while it cannot be fetched, and so how long that can hide the removal of a key.
const KEY_SET_FAILURE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("the JWT secret has {0} bytes; at least {SECRET_BYTES_MIN} are required")]
    ShortSecret(usize),
    #[error("the key is not an RSA, ECDSA or Ed25519 public key in PEM format")]
    InvalidPem,
    #[error(
        "the file has {0} certificates, which may be a chain; pass each one that signs tokens in a file of its own"
    )]
    CertificateChain(usize),
    #[error("the key set is not a JSON object with a \"keys\" array: {0}")]
    InvalidKeySet(#[from] serde_json::Error),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the token has {0} bytes; the limit is {TOKEN_BYTES_MAX}")]
    TooLong(usize),
    #[error("the token is not a valid JWT: {0}")]
    Malformed(String),
    #[error("no key is configured for algorithm {algorithm} and key id {key_id:?}")]
    UnknownKey { algorithm: String, key_id: Option<String> },
    #[error("the token's signature is invalid")]
    InvalidSignature,
    #[error("the token lacks a valid {0:?} claim")]
    MissingClaim(String),
    #[error("the token's \"iss\" claim is not an accepted issuer")]
    WrongIssuer,
    #[error("the token's \"aud\" claim is not an accepted audience")]
    WrongAudience,
    #[error("the token expired at Unix time {0}")]
    Expired(u64),
    #[error("the token is not valid before Unix time {0}")]
    NotYetValid(u64),
    #[error("the key that signed the token was removed from the key set")]
    KeyRemoved,
    #[error("the key set has not been fetched yet")]
    KeySetPending,
}

impl From<TokenError> for ClientError {
    /// Clients drop their rows on `unauthorized`, so that code needs a verdict on the token.
    fn from(error: TokenError) -> Self {
        let code = if error == TokenError::KeySetPending { error_code::UNAVAILABLE } else { error_code::UNAUTHORIZED };
        Self::new(code, error)
    }
}

/// The content of a verified token.
#[derive(Clone, Debug)]
pub struct Identity {
    pub claims: JsonObject,
    pub expires_at_s: u64,
    pub key: KeyReference,
}

/// Refers to the key that verified a token.
#[derive(Clone, Debug)]
pub struct KeyReference(Weak<Key>);

impl KeyReference {
    /// Fails once the key has left the key set.
    pub fn check_presence(&self) -> Result<(), TokenError> {
        if self.0.strong_count() > 0 { Ok(()) } else { Err(TokenError::KeyRemoved) }
    }
}

struct Key {
    decoding_key: DecodingKey,
    /// `None` for a static key.
    jwk: Option<Jwk>,
}

impl Key {
    fn accepts_algorithm(&self, algorithm: Algorithm) -> bool {
        let declared_algorithm = self.jwk.as_ref().and_then(|jwk| jwk.common.key_algorithm);
        self.decoding_key.family() == algorithm.family() && declared_algorithm.is_none_or(|it| it == algorithm.into())
    }

    fn get_key_id(&self) -> Option<&String> {
        self.jwk.as_ref()?.common.key_id.as_ref()
    }
}

#[derive(Default)]
pub struct Authenticator {
    static_keys: Vec<Arc<Key>>,
    /// The keys of the JSON Web Key Set.
    key_set: Vec<Arc<Key>>,
    /// Whether a key set is configured, and no fetch of it has succeeded.
    is_key_set_pending: bool,
    /// When a fetch of the key set first failed, unless one has succeeded since.
    key_set_failed_at: Option<Instant>,
    issuers: Vec<String>,
    audiences: Vec<String>,
    has_seen_unknown_key: bool,
}

impl Authenticator {
    /// Creates an authenticator without keys. An empty `issuers` accepts any issuer. An empty `audiences` accepts
    /// only tokens without an audience, as RFC 7519 requires.
    pub fn new(issuers: Vec<String>, audiences: Vec<String>) -> Self {
        Self { issuers, audiences, ..Self::default() }
    }

    pub fn add_secret(&mut self, secret: &[u8]) -> Result<(), KeyError> {
        let key = DecodingKey::from_secret(secret).ok().filter(|_| secret.len() >= SECRET_BYTES_MIN);
        let decoding_key = key.ok_or(KeyError::ShortSecret(secret.len()))?;
        self.static_keys.push(Arc::new(Key { decoding_key, jwk: None }));
        Ok(())
    }

    /// Adds every key of the PEM file `contents`.
    pub fn add_public_key(&mut self, contents: &[u8]) -> Result<(), KeyError> {
        let blocks = pem::parse_many(remove_commented_boundaries(contents))
            .ok()
            .filter(|blocks| !blocks.is_empty())
            .ok_or(KeyError::InvalidPem)?;
        let certificate_count = blocks.iter().filter(|block| block.tag() == "CERTIFICATE").count();
        if certificate_count > 1 {
            return Err(KeyError::CertificateChain(certificate_count));
        }
        let parsers = [DecodingKey::from_rsa_pem, DecodingKey::from_ec_pem, DecodingKey::from_ed_pem];
        for text in blocks.iter().map(pem::encode) {
            let key = parsers.iter().find_map(|parse| parse(text.as_bytes()).ok());
            self.static_keys.push(Arc::new(Key { decoding_key: key.ok_or(KeyError::InvalidPem)?, jwk: None }));
        }
        Ok(())
    }

    /// Until `replace_key_set`, a token that a key set could verify fails with `KeySetPending`.
    pub fn expect_key_set(&mut self) {
        self.is_key_set_pending = true;
    }

    /// Replaces the JSON Web Key Set, and returns its number of usable keys, which may be 0. If `json` is not a key set,
    /// the old one stays.
    pub fn replace_key_set(&mut self, json: &[u8]) -> Result<usize, KeyError> {
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }
        let keys = serde_json::from_slice::<KeySet>(json)?.keys.into_iter().filter_map(parse_key);
        // An unchanged key stays the same allocation, which keeps the references to it valid.
        let reuse_key = |key: Key| self.key_set.iter().find(|old| old.jwk == key.jwk).cloned().unwrap_or(Arc::new(key));
        self.key_set = keys.map(reuse_key).collect();
        self.key_set_failed_at = None;
        self.is_key_set_pending = false;
        Ok(self.key_set.len())
    }

    /// Drops the key set once every fetch has failed for `KEY_SET_FAILURE_TIMEOUT`.
    pub fn record_key_set_failure(&mut self, now: Instant) {
        if now >= *self.key_set_failed_at.get_or_insert(now) + KEY_SET_FAILURE_TIMEOUT && !self.key_set.is_empty() {
            tracing::error!("dropped the key set, because it could not be fetched for {KEY_SET_FAILURE_TIMEOUT:?}");
            self.key_set.clear();
        }
    }

    pub fn has_keys(&self) -> bool {
        !self.static_keys.is_empty() || !self.key_set.is_empty()
    }

    /// Returns whether a token named an unknown key since the last call, which suggests that the keys were rotated.
    pub fn take_unknown_key_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_seen_unknown_key)
    }

    pub fn verify_token(&mut self, token: &str, unix_time_s: u64) -> Result<Identity, TokenError> {
        if token.len() > TOKEN_BYTES_MAX {
            return Err(TokenError::TooLong(token.len()));
        }
        let (claims, key) = self.verify_signature(token)?;
        let get_time = |name: &str| {
            let time_s = claims.get(name).and_then(|json| json.get().parse::<f64>().ok());
            time_s.map(|time_s| time_s as u64).ok_or_else(|| TokenError::MissingClaim(name.to_owned()))
        };
        let expires_at_s = get_time("exp")?;
        if expires_at_s <= unix_time_s {
            return Err(TokenError::Expired(expires_at_s));
        }
        let not_before_s = if claims.contains_key("nbf") { get_time("nbf")? } else { 0 };
        if not_before_s > unix_time_s + NOT_BEFORE_TOLERANCE_S {
            return Err(TokenError::NotYetValid(not_before_s));
        }
        Ok(Identity { claims, expires_at_s, key })
    }

    /// Also checks the issuer and the audience.
    fn verify_signature(&mut self, token: &str) -> Result<(JsonObject, KeyReference), TokenError> {
        let header = jsonwebtoken::decode_header(token).map_err(convert_error)?;
        let validation = self.create_validation(header.alg);
        let named_keys =
            self.key_set.iter().filter(|key| header.kid.is_none() || key.get_key_id() == header.kid.as_ref());
        self.has_seen_unknown_key |= header.kid.is_some() && named_keys.clone().next().is_none();
        let keys = named_keys.chain(&self.static_keys);
        let mut error = None;
        for key in keys.filter(|key| key.accepts_algorithm(header.alg)) {
            match jsonwebtoken::decode::<IgnoredAny>(token, &key.decoding_key, &validation).map_err(convert_error) {
                Err(TokenError::InvalidSignature) => error = Some(TokenError::InvalidSignature),
                result => return result.and_then(|_| Ok((parse_claims(token)?, KeyReference(Arc::downgrade(key))))),
            }
        }
        if self.is_key_set_pending && header.alg.family() != AlgorithmFamily::Hmac {
            return Err(TokenError::KeySetPending);
        }
        Err(error.unwrap_or_else(|| TokenError::UnknownKey {
            algorithm: format!("{:?}", header.alg),
            key_id: header.kid.clone(),
        }))
    }

    fn create_validation(&self, algorithm: Algorithm) -> Validation {
        let mut validation = Validation::new(algorithm);
        // The library would read the system clock.
        validation.validate_exp = false;
        if !self.issuers.is_empty() {
            validation.set_issuer(&self.issuers);
            validation.required_spec_claims.insert("iss".to_owned());
        }
        if !self.audiences.is_empty() {
            validation.set_audience(&self.audiences);
            validation.required_spec_claims.insert("aud".to_owned());
        }
        validation
    }
}

/// Parses the payload of a verified `token`. The JWT library would fail on the JSON library's reserved key.
fn parse_claims(token: &str) -> Result<JsonObject, TokenError> {
    let parse_payload = |payload: &str| -> anyhow::Result<JsonObject> {
        let json = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(payload)?)?;
        Ok(serde_json::from_str(&escape_reserved_keys(&json))?)
    };
    let payload = token.rsplit('.').nth(1).expect("a verified token has a payload");
    parse_payload(payload).map_err(|error| TokenError::Malformed(error.to_string()))
}

/// Skips keys of unknown types, encryption keys, and symmetric keys, which a published set must not hold.
fn parse_key(value: Value) -> Option<Key> {
    let jwk: Jwk = serde_json::from_value(value).ok()?;
    let decoding_key = DecodingKey::from_jwk(&jwk).ok()?;
    let is_for_signatures = matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature))
        && jwk.common.key_operations.as_ref().is_none_or(|operations| operations.contains(&KeyOperations::Verify));
    (is_for_signatures && decoding_key.family() != AlgorithmFamily::Hmac)
        .then_some(Key { decoding_key, jwk: Some(jwk) })
}

fn convert_error(error: jsonwebtoken::errors::Error) -> TokenError {
    match error.kind() {
        ErrorKind::InvalidSignature => TokenError::InvalidSignature,
        ErrorKind::InvalidIssuer => TokenError::WrongIssuer,
        ErrorKind::InvalidAudience => TokenError::WrongAudience,
        ErrorKind::MissingRequiredClaim(name) => TokenError::MissingClaim(name.clone()),
        _ => TokenError::Malformed(error.to_string()),
    }
}

/// `pem` finds `-----BEGIN` anywhere, also in a comment. It counts only at the start of a line, or
/// directly after the previous block.
fn remove_commented_boundaries(contents: &[u8]) -> String {
    let is_commented = |line: &str| {
        let line = line.trim_start_matches(|character: char| character.is_whitespace() || character == '\u{feff}');
        line.contains("-----BEGIN") && !line.starts_with("-----")
    };
    String::from_utf8_lossy(contents).split_inclusive(['\n', '\r']).filter(|line| !is_commented(line)).collect()
}
