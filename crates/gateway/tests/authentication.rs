//! Token verification, with keys that the tests generate.

use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use livejoin_gateway::{Authenticator, ClientError, KeyError, TokenError};
use rcgen::KeyPair;
use serde_json::{Value, json};

const SECRET: &[u8] = b"a secret of at least thirty-two bytes";
const NOW_S: u64 = 1000;

fn sign_token(algorithm: Algorithm, key: &EncodingKey, key_id: Option<&str>, claims: Value) -> String {
    let mut header = Header::new(algorithm);
    header.kid = key_id.map(str::to_owned);
    jsonwebtoken::encode(&header, &claims, key).unwrap()
}

fn sign_with_secret(secret: &[u8], claims: Value) -> String {
    sign_token(Algorithm::HS256, &EncodingKey::from_secret(secret).unwrap(), None, claims)
}

/// Returns the private key, and the public key in PEM format.
fn generate_key(algorithm: Algorithm) -> (EncodingKey, String) {
    let (parameters, parse_key): (_, fn(&[u8]) -> _) = match algorithm {
        Algorithm::ES256 => (&rcgen::PKCS_ECDSA_P256_SHA256, EncodingKey::from_ec_pem),
        Algorithm::ES384 => (&rcgen::PKCS_ECDSA_P384_SHA384, EncodingKey::from_ec_pem),
        Algorithm::EdDSA => (&rcgen::PKCS_ED25519, EncodingKey::from_ed_pem),
        _ => (&rcgen::PKCS_RSA_SHA256, EncodingKey::from_rsa_pem),
    };
    let pair = KeyPair::generate_for(parameters).unwrap();
    (parse_key(pair.serialize_pem().as_bytes()).unwrap(), pair.public_key_pem())
}

#[test]
fn check_the_registered_claims() {
    let mut authenticator = Authenticator::new(vec!["issuer".into()], vec!["livejoin".into()]);
    authenticator.add_secret(SECRET).unwrap();
    let create_missing_claim = |name: &str| Err(TokenError::MissingClaim(name.to_owned()));
    for (name, value, expected) in [
        ("sub", json!(7), Ok(())),
        ("aud", json!(["other", "livejoin"]), Ok(())),
        ("nbf", json!(NOW_S + 60), Ok(())),
        ("nbf", json!(NOW_S + 61), Err(TokenError::NotYetValid(NOW_S + 61))),
        ("exp", json!(NOW_S), Err(TokenError::Expired(NOW_S))),
        ("exp", json!(null), create_missing_claim("exp")),
        ("exp", json!("2000"), create_missing_claim("exp")),
        ("iss", json!("other"), Err(TokenError::WrongIssuer)),
        ("iss", json!(null), create_missing_claim("iss")),
        ("aud", json!("other"), Err(TokenError::WrongAudience)),
        ("aud", json!(null), create_missing_claim("aud")),
    ] {
        let mut claims = json!({"exp": NOW_S + 1, "iss": "issuer", "aud": "livejoin"});
        claims[name] = value;
        let outcome = authenticator.verify_token(&sign_with_secret(SECRET, claims.clone()), NOW_S);
        assert_eq!(outcome.map(|identity| assert_eq!(json!(identity.claims), claims)), expected, "{claims}");
    }
}

#[test]
fn refuse_forged_and_malformed_tokens() {
    let mut authenticator = Authenticator::default();
    assert!(matches!(authenticator.add_secret(b"short"), Err(KeyError::ShortSecret(5))));
    authenticator.add_secret(SECRET).unwrap();
    let mut verify_token = |token: &str| authenticator.verify_token(token, NOW_S).unwrap_err();
    assert_eq!(verify_token(&sign_with_secret(b"other", json!({"exp": 2000}))), TokenError::InvalidSignature);
    assert_eq!(verify_token(&sign_with_secret(SECRET, json!({"exp": 2000, "aud": "x"}))), TokenError::WrongAudience);
    assert_eq!(verify_token(&"a".repeat(20_000)), TokenError::TooLong(20_000));
    // The last one is {"alg":"none"} with {"exp":2000}.
    for token in ["", "..", "a.b.c", "eyJhbGciOiJub25lIn0.eyJleHAiOjIwMDB9."] {
        assert!(matches!(verify_token(token), TokenError::Malformed(_)), "{token}");
    }
}

#[test]
fn verify_with_each_kind_of_public_key() {
    let algorithms = [Algorithm::RS256, Algorithm::PS384, Algorithm::ES256, Algorithm::ES384, Algorithm::EdDSA];
    let keys = algorithms.map(generate_key);
    let mut authenticator = Authenticator::default();
    assert!(matches!(authenticator.add_public_key(SECRET), Err(KeyError::InvalidPem)));
    keys.iter().for_each(|(_, pem)| authenticator.add_public_key(pem.as_bytes()).unwrap());
    for (algorithm, (key, pem)) in algorithms.into_iter().zip(keys) {
        let mut verify_token = |token: String| authenticator.verify_token(&token, NOW_S).map(drop);
        let claims = json!({"exp": 2000});
        assert_eq!(verify_token(sign_token(algorithm, &key, None, claims.clone())), Ok(()), "{algorithm:?}");
        let forged_token = sign_token(algorithm, &generate_key(algorithm).0, None, claims.clone());
        assert_eq!(verify_token(forged_token), Err(TokenError::InvalidSignature));
        let confused_token = sign_with_secret(pem.as_bytes(), claims);
        assert!(matches!(verify_token(confused_token), Err(TokenError::UnknownKey { .. })));
    }
}

#[test]
fn rotate_the_keys_of_a_key_set() {
    let [(old_set, old_token), (new_set, new_token)] = ["old", "new"].map(|key_id| {
        let (key, _) = generate_key(Algorithm::ES256);
        let mut jwk = Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap();
        jwk.common.key_id = Some(key_id.to_owned());
        let key_set = json!({"keys": [{"kty": "future"}, {"kty": "oct", "k": "c2VjcmV0"}, jwk]});
        (key_set.to_string(), sign_token(Algorithm::ES256, &key, Some(key_id), json!({"exp": 2000})))
    });
    let mut authenticator = Authenticator::default();
    assert_eq!(authenticator.replace_key_set(old_set.as_bytes()).unwrap(), 1);
    assert!(authenticator.replace_key_set(br#"{"error": "try again"}"#).is_err());
    assert!(authenticator.verify_token(&old_token, NOW_S).is_ok() && !authenticator.take_unknown_key_flag());
    assert!(authenticator.verify_token(&new_token, NOW_S).is_err() && authenticator.take_unknown_key_flag());
    authenticator.replace_key_set(new_set.as_bytes()).unwrap();
    assert!(authenticator.verify_token(&new_token, NOW_S).is_ok());
    assert!(authenticator.verify_token(&old_token, NOW_S).is_err());
}

#[test]
fn use_a_key_only_as_its_set_declares() {
    let (key, _) = generate_key(Algorithm::RS256);
    let jwk = json!(Jwk::from_encoding_key(&key, Algorithm::RS256).unwrap());
    for (name, value, expected) in [
        ("alg", json!("RS256"), [true, false]),
        ("alg", json!("PS512"), [false, true]),
        ("alg", json!("RSA-OAEP"), [false, false]),
        ("alg", json!(null), [true, true]),
        ("key_ops", json!(["verify"]), [true, false]),
        ("key_ops", json!(["encrypt"]), [false, false]),
        ("use", json!("enc"), [false, false]),
    ] {
        let mut jwk = jwk.clone();
        jwk[name] = value;
        let mut authenticator = Authenticator::default();
        authenticator.replace_key_set(json!({"keys": [jwk]}).to_string().as_bytes()).unwrap();
        let tokens = [Algorithm::RS256, Algorithm::PS512].map(|it| sign_token(it, &key, None, json!({"exp": 2000})));
        assert_eq!(tokens.map(|token| authenticator.verify_token(&token, NOW_S).is_ok()), expected, "{jwk}");
    }
}

#[test]
fn revoke_the_tokens_of_an_emptied_key_set() {
    let (key, _) = generate_key(Algorithm::ES256);
    let key_set = json!({"keys": [Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap()]}).to_string();
    let token = sign_token(Algorithm::ES256, &key, None, json!({"exp": 2000}));
    for emptied_set in [r#"{"keys": []}"#, r#"{"keys": [{"kty": "future"}]}"#] {
        let mut authenticator = Authenticator::default();
        authenticator.replace_key_set(key_set.as_bytes()).unwrap();
        let identity = authenticator.verify_token(&token, NOW_S).unwrap();
        authenticator.replace_key_set(key_set.as_bytes()).unwrap();
        assert_eq!(identity.key.check_presence(), Ok(()));
        assert_eq!(authenticator.replace_key_set(emptied_set.as_bytes()).unwrap(), 0);
        assert!(matches!(authenticator.verify_token(&token, NOW_S), Err(TokenError::UnknownKey { .. })));
        assert_eq!(identity.key.check_presence(), Err(TokenError::KeyRemoved));
    }
}

#[test]
fn verify_with_every_key_of_a_pem_file() {
    let keys = [Algorithm::ES256, Algorithm::ES256, Algorithm::EdDSA].map(|it| (it, generate_key(it)));
    let blocks = keys.iter().map(|(_, (_, pem))| pem.replace('\n', "\r\n") + "# A comment\r\n");
    let file = format!("\u{feff}{}", String::from_iter(blocks));
    let mut authenticator = Authenticator::default();
    authenticator.add_public_key(file.as_bytes()).unwrap();
    for (algorithm, (key, _)) in &keys {
        assert!(authenticator.verify_token(&sign_token(*algorithm, key, None, json!({"exp": 2000})), NOW_S).is_ok());
    }
    let invalid_file = file + "-----BEGIN PUBLIC KEY-----\nAAAA\n-----END PUBLIC KEY-----\n";
    assert!(authenticator.add_public_key(invalid_file.as_bytes()).is_err());
    let certificate = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    let error = authenticator.add_public_key(certificate.repeat(2).as_bytes()).unwrap_err();
    assert!(error.to_string().contains("2 certificates"), "{error}");
}

#[test]
fn ignore_a_key_that_is_commented_out() {
    let [(old_key, old_pem), (new_key, new_pem)] = [Algorithm::ES256; 2].map(generate_key);
    let comment_lines = |prefix: &str| String::from_iter(old_pem.lines().map(|line| format!("{prefix}{line}\n")));
    for old_text in [comment_lines("# "), comment_lines("//"), comment_lines(" ;"), format!("#{old_pem}")] {
        let mut authenticator = Authenticator::default();
        authenticator.add_public_key(format!("{old_text}{new_pem}{old_text}").as_bytes()).unwrap();
        let verdicts = [&old_key, &new_key].map(|key| {
            authenticator.verify_token(&sign_token(Algorithm::ES256, key, None, json!({"exp": 2000})), NOW_S).is_ok()
        });
        assert_eq!(verdicts, [false, true], "{old_text}");
    }
}

#[test]
fn accept_the_private_key_of_the_json_library_in_a_claim() {
    let json = r#"{"$serde_json::private::RawValue":"1"}"#;
    let parts = [r#"{"alg":"HS256"}"#, &format!(r#"{{"exp":2000,"profile":{json}}}"#)];
    let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    let key = EncodingKey::from_secret(SECRET).unwrap();
    let signature = jsonwebtoken::crypto::sign(message.as_bytes(), &key, Algorithm::HS256).unwrap();
    let mut authenticator = Authenticator::default();
    authenticator.add_secret(SECRET).unwrap();
    let identity = authenticator.verify_token(&format!("{message}.{signature}"), NOW_S).unwrap();
    assert_eq!(livejoin_data::unescape_reserved_keys(identity.claims["profile"].get()), json);
}

#[test]
fn keep_every_digit_of_a_numeric_claim() {
    let claims = serde_json::value::RawValue::from_string(r#"{"exp":2000,"sub":108204268033311374519}"#.into());
    let key = EncodingKey::from_secret(SECRET).unwrap();
    let token = jsonwebtoken::encode(&Header::default(), &claims.unwrap(), &key).unwrap();
    let mut authenticator = Authenticator::default();
    authenticator.add_secret(SECRET).unwrap();
    assert_eq!(authenticator.verify_token(&token, NOW_S).unwrap().claims["sub"].get(), "108204268033311374519");
}

#[test]
fn drop_a_key_set_that_cannot_be_fetched_for_an_hour() {
    let (key, _) = generate_key(Algorithm::ES256);
    let key_set = json!({"keys": [Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap()]}).to_string();
    let token = sign_token(Algorithm::ES256, &key, None, json!({"exp": 2000}));
    let (mut authenticator, start) = (Authenticator::default(), Instant::now());
    for (failure_minutes, is_kept) in [([0, 59], true), ([70, 129], true), ([140, 200], false)] {
        authenticator.replace_key_set(key_set.as_bytes()).unwrap();
        let identity = authenticator.verify_token(&token, NOW_S).unwrap();
        for minute in failure_minutes {
            authenticator.record_key_set_failure(start + Duration::from_secs(60 * minute));
        }
        assert_eq!(authenticator.verify_token(&token, NOW_S).is_ok(), is_kept, "{failure_minutes:?}");
        assert_eq!(identity.key.check_presence().is_ok(), is_kept);
    }
}

#[test]
fn answer_unavailable_until_the_key_set_is_fetched() {
    let token = sign_token(Algorithm::ES256, &generate_key(Algorithm::ES256).0, None, json!({"exp": 2000}));
    let forged_token = sign_with_secret(&[7; 32], json!({"exp": 2000}));
    let mut authenticator = Authenticator::default();
    authenticator.add_secret(SECRET).unwrap();
    authenticator.add_public_key(generate_key(Algorithm::ES256).1.as_bytes()).unwrap();
    authenticator.expect_key_set();
    for expected_codes in [["unavailable", "unauthorized"], ["unauthorized", "unauthorized"]] {
        let get_code = |token: &String| ClientError::from(authenticator.verify_token(token, NOW_S).unwrap_err()).code;
        assert_eq!([&token, &forged_token].map(get_code), expected_codes);
        authenticator.replace_key_set(br#"{"keys": []}"#).unwrap();
    }
}
