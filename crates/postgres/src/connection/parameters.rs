//! Connection strings, `PG*` variables and the password file. Each means what it means to libpq, or is refused.
//! Only the default of `sslmode` is stricter.
//!
//! A malformed string can put a password anywhere, so syntax errors quote none of it.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;

/// What a keyword accepts.
enum Values {
    Any,
    Integer,
    /// Other values are invalid, or ask for something that is not implemented.
    OneOf(&'static [&'static str]),
    /// Ignoring the keyword could weaken the connection, or reach another server.
    Unsupported,
}

/// The keywords of PostgreSQL 18's libpq, each with its environment variable.
#[rustfmt::skip]
const KEYWORDS: &[(&str, &str, Values)] = &[
    ("host", "PGHOST", Values::Any),
    ("hostaddr", "PGHOSTADDR", Values::Any),
    ("port", "PGPORT", Values::Any),
    ("dbname", "PGDATABASE", Values::Any),
    ("user", "PGUSER", Values::Any),
    ("password", "PGPASSWORD", Values::Any),
    ("passfile", "PGPASSFILE", Values::Any),
    ("options", "PGOPTIONS", Values::Any),
    ("channel_binding", "PGCHANNELBINDING", Values::OneOf(&["disable", "prefer", "require"])),
    ("require_auth", "PGREQUIREAUTH", Values::Any),
    ("connect_timeout", "PGCONNECT_TIMEOUT", Values::Integer),
    ("keepalives", "", Values::Integer),
    ("keepalives_idle", "", Values::Integer),
    ("keepalives_interval", "", Values::Integer),
    ("keepalives_count", "", Values::Integer),
    ("tcp_user_timeout", "", Values::Integer),
    ("sslmode", "PGSSLMODE", Values::OneOf(&["disable", "allow", "prefer", "require", "verify-ca", "verify-full"])),
    ("sslrootcert", "PGSSLROOTCERT", Values::Any),
    ("sslcert", "PGSSLCERT", Values::Any),
    ("sslkey", "PGSSLKEY", Values::Any),
    ("sslcertmode", "PGSSLCERTMODE", Values::OneOf(&["disable", "allow"])),
    ("sslnegotiation", "PGSSLNEGOTIATION", Values::OneOf(&["postgres", "direct"])),
    ("sslsni", "PGSSLSNI", Values::OneOf(&["0", "1"])),
    ("sslcompression", "PGSSLCOMPRESSION", Values::OneOf(&["0"])),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", Values::OneOf(&["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"])),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", Values::OneOf(&["TLSv1.2", "TLSv1.3"])),
    ("target_session_attrs", "PGTARGETSESSIONATTRS", Values::OneOf(&["any", "primary", "read-write"])),
    ("load_balance_hosts", "PGLOADBALANCEHOSTS", Values::OneOf(&["disable"])),
    ("gssencmode", "PGGSSENCMODE", Values::OneOf(&["disable", "prefer"])),
    ("min_protocol_version", "PGMINPROTOCOLVERSION", Values::OneOf(&["3.0"])),
    // These select nothing that a query or the server's authentication can observe, or the source sets them itself.
    ("max_protocol_version", "PGMAXPROTOCOLVERSION", Values::Any),
    ("application_name", "PGAPPNAME", Values::Any),
    ("fallback_application_name", "", Values::Any),
    ("client_encoding", "PGCLIENTENCODING", Values::Any),
    ("replication", "", Values::Any),
    ("krbsrvname", "PGKRBSRVNAME", Values::Any),
    ("gsslib", "PGGSSLIB", Values::Any),
    ("gssdelegation", "PGGSSDELEGATION", Values::Any),
    ("service", "PGSERVICE", Values::Unsupported),
    ("requirepeer", "PGREQUIREPEER", Values::Unsupported),
    ("sslcrl", "PGSSLCRL", Values::Unsupported),
    ("sslcrldir", "PGSSLCRLDIR", Values::Unsupported),
    ("sslpassword", "", Values::Unsupported),
    ("sslkeylogfile", "", Values::Unsupported),
    ("scram_client_key", "", Values::Unsupported),
    ("scram_server_key", "", Values::Unsupported),
    ("oauth_issuer", "", Values::Unsupported),
    ("oauth_client_id", "", Values::Unsupported),
    ("oauth_client_secret", "", Values::Unsupported),
    ("oauth_scope", "", Values::Unsupported),
];

/// The variables that libpq sends as settings.
const SETTING_VARIABLES: [(&str, &str); 3] = [("datestyle", "PGDATESTYLE"), ("timezone", "PGTZ"), ("geqo", "PGGEQO")];

const AUTHENTICATION_METHODS: [&str; 7] = ["none", "password", "md5", "scram-sha-256", "gss", "sspi", "oauth"];
const DEFAULT_PORT: u16 = 5432;
/// libpq's default is chosen by its build. These are the choices of Linux distributions and of PostgreSQL.
const DEFAULT_SOCKET_DIRECTORY: &str = if cfg!(target_os = "linux") { "/var/run/postgresql" } else { "/tmp" };

type Result<T> = std::result::Result<T, String>;

pub(super) struct Parameters {
    /// By keyword. None is empty.
    values: BTreeMap<String, String>,
    pub hosts: Vec<Host>,
    pub user: String,
    pub database: String,
    pub settings: Vec<(&'static str, String)>,
    /// Whether `sslmode` is `verify-full` only because a host is not local.
    pub is_verified_by_default: bool,
    home_directory: Option<PathBuf>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Host {
    /// The name in certificates and in the password file.
    pub name: String,
    /// A name, an IP address, or the directory of a Unix socket.
    pub address: String,
    pub port: u16,
}

impl Host {
    fn is_local(&self) -> bool {
        self.address.starts_with('/')
            || self.address.eq_ignore_ascii_case("localhost")
            || self.address.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
    }
}

impl Parameters {
    /// `get_variable` reads the environment.
    pub fn parse(text: &str, get_variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let pairs = match text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://")) {
            Some(url) => parse_url(url)?,
            None => parse_pairs(text)?,
        };
        let mut values = BTreeMap::new();
        let mut is_password = false;
        for (keyword, value) in pairs {
            let follows_password = std::mem::replace(&mut is_password, keyword == "password");
            match keyword.as_str() {
                "requiressl" => values.insert("sslmode".to_owned(), convert_requiressl(&value).to_owned()),
                _ if KEYWORDS.iter().any(|(known, ..)| *known == keyword) => values.insert(keyword, value),
                // It may be the rest of a password with an unescaped separator.
                _ if follows_password || value.contains('@') || keyword.contains('@') => {
                    return Err(
                        "a connection parameter has an unknown name; if it is a part of the password, quote or \
                                percent-encode that"
                            .to_owned(),
                    );
                }
                _ => return Err(format!("\"{keyword}\" is not a connection parameter")),
            };
        }
        for (keyword, variable, accepted) in KEYWORDS {
            let is_explicit = values.contains_key(*keyword);
            let Some(value) = values.remove(*keyword).or_else(|| get_variable(variable)) else { continue };
            check_value(if is_explicit { keyword } else { variable }, &value, accepted)?;
            values.extend((!value.is_empty()).then(|| (keyword.to_string(), value)));
        }
        let uses_system_roots = values.get("sslrootcert").is_some_and(|path| path == "system");
        if get_variable("PGREQUIRESSL").as_deref().map(convert_requiressl) == Some("require") {
            values.entry("sslmode".to_owned()).or_insert("require".to_owned());
        }
        let hosts = parse_hosts(&values)?;
        // Channel binding authenticates the server by the password.
        let requires_binding = values.get("channel_binding").is_some_and(|mode| mode == "require");
        let is_verified_by_default =
            !(values.contains_key("sslmode") || requires_binding || hosts.iter().all(Host::is_local));
        let default_mode = if is_verified_by_default || uses_system_roots { "verify-full" } else { "prefer" };
        let mode = values.entry("sslmode".to_owned()).or_insert(default_mode.to_owned()).clone();
        if uses_system_roots && mode != "verify-full" {
            return Err(format!("sslrootcert=system needs sslmode=verify-full, not {mode}"));
        }
        if values.get("sslnegotiation").is_some_and(|it| it == "direct") && !mode.starts_with(['r', 'v']) {
            return Err(format!("sslnegotiation=direct needs sslmode=require or stronger, not {mode}"));
        }
        let user = match values.remove("user") {
            Some(user) => user,
            None => whoami::username()
                .map_err(|error| format!("no user is given, and the local one is unknown: {error}"))?,
        };
        let parameters = Self {
            hosts,
            is_verified_by_default,
            database: values.remove("dbname").unwrap_or_else(|| user.clone()),
            user,
            values,
            settings: SETTING_VARIABLES
                .into_iter()
                .filter_map(|(name, variable)| Some((name, get_variable(variable)?)))
                .filter(|(_, value)| !value.eq_ignore_ascii_case("default"))
                .collect(),
            home_directory: get_variable("HOME").map(PathBuf::from),
        };
        parameters.is_method_allowed("none").map(|_| parameters)
    }

    pub fn get_value(&self, keyword: &str) -> Option<&str> {
        self.values.get(keyword).map(String::as_str)
    }

    /// Returns 0 for a negative value.
    pub fn get_integer(&self, keyword: &str, default: u32) -> u32 {
        self.get_value(keyword).map_or(default, |value| value.trim().parse().unwrap_or(0))
    }

    /// Returns the value of `keyword`, or else `default_path` in the home directory if that file exists.
    pub fn find_file(&self, keyword: &str, default_path: &str) -> Option<PathBuf> {
        let find_default = || Some(self.home_directory.as_ref()?.join(default_path)).filter(|path| path.exists());
        self.get_value(keyword).map(PathBuf::from).or_else(find_default)
    }

    /// Returns whether `require_auth` allows the authentication `method`.
    pub fn is_method_allowed(&self, method: &str) -> Result<bool> {
        let Some(list) = self.get_value("require_auth") else { return Ok(true) };
        let is_negated = list.starts_with('!');
        let names = list.split(',').map(|name| if is_negated { name.strip_prefix('!') } else { Some(name) });
        let names: Option<Vec<&str>> =
            names.map(|name| name.filter(|it| AUTHENTICATION_METHODS.contains(it))).collect();
        let names = names.ok_or_else(|| {
            format!(
                "require_auth must list methods among {}, all or none with \"!\"",
                AUTHENTICATION_METHODS.join(", ")
            )
        })?;
        Ok(names.contains(&method) != is_negated)
    }

    /// Returns whether the password may be sent as it is. Under the modes that accept any peer, with or without TLS, an
    /// impostor could ask for it.
    pub fn allows_cleartext_password(&self, host: &Host) -> bool {
        host.address.starts_with('/')
            || !matches!(self.get_value("sslmode"), Some("allow" | "prefer"))
            || self.get_value("require_auth").is_some_and(|list| list.split(',').any(|name| name == "password"))
    }

    pub fn find_password(&self, host: &Host) -> Result<String> {
        if let Some(password) = self.get_value("password") {
            return Ok(password.to_owned());
        }
        let missing_message = "the server asks for a password; set PGPASSWORD, or add a line to ~/.pgpass";
        let path = self.find_file("passfile", ".pgpass").ok_or(missing_message)?;
        let host_name = if host.name == DEFAULT_SOCKET_DIRECTORY { "localhost" } else { &host.name };
        let expected_fields = [host_name, &host.port.to_string(), &self.database, &self.user];
        let contents = read_private_file(&path, 0o077)?;
        let password =
            String::from_utf8_lossy(&contents).lines().find_map(|line| match_password_line(line, expected_fields));
        Ok(password.ok_or(missing_message)?)
    }
}

/// Reads a file that has none of the permission bits `forbidden_mode`.
pub(super) fn read_private_file(path: &Path, forbidden_mode: u32) -> Result<Vec<u8>> {
    let create_error = |error| format!("cannot read {}: {error}", path.display());
    if path.metadata().map_err(create_error)?.permissions().mode() & forbidden_mode != 0 {
        return Err(format!("other users can access {}; run chmod 600 on it", path.display()));
    }
    std::fs::read(path).map_err(create_error)
}

fn match_password_line(mut line: &str, expected_fields: [&str; 4]) -> Option<String> {
    for expected_field in expected_fields {
        let is_wildcard = line.starts_with("*:");
        let (field, rest) = read_escaped(line, |character| character == ':');
        line = rest.filter(|_| is_wildcard || field == expected_field)?;
    }
    Some(read_escaped(line, |character| character == ':').0)
}

/// Reads up to the first unescaped character for which `is_end` holds. Also returns what follows that character.
fn read_escaped(text: &str, is_end: impl Fn(char) -> bool) -> (String, Option<&str>) {
    let mut value = String::new();
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => value.extend(characters.next()),
            _ if is_end(character) => return (value, Some(characters.as_str())),
            _ => value.push(character),
        }
    }
    (value, None)
}

fn convert_requiressl(value: &str) -> &'static str {
    if value.starts_with('1') { "require" } else { "prefer" }
}

/// `name` is the keyword or the variable that supplied `value`.
fn check_value(name: &str, value: &str, accepted: &Values) -> Result<()> {
    match accepted {
        Values::OneOf(values) if !values.contains(&value) => {
            Err(format!("{name} is \"{value}\", and livejoin supports only {}", values.join(", ")))
        }
        _ if value.is_empty() => Ok(()),
        Values::Integer if value.trim().parse::<i32>().is_err() => Err(format!("{name} must be an integer")),
        Values::Unsupported => Err(format!("livejoin does not support {name}; remove it")),
        _ => Ok(()),
    }
}

fn parse_pairs(mut text: &str) -> Result<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    while !text.trim_ascii().is_empty() {
        let (keyword, rest) = text
            .split_once('=')
            .filter(|(keyword, _)| {
                keyword.trim_ascii().bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
            })
            .ok_or("expected a URL that starts with postgresql://, or pairs such as host=db dbname='my app'")?;
        let (value, rest) = match rest.trim_ascii_start().strip_prefix('\'') {
            Some(quoted) => match read_escaped(quoted, |character| character == '\'') {
                (_, None) => return Err("a quoted value has no closing quote".to_owned()),
                result => result,
            },
            None => read_escaped(rest.trim_ascii_start(), |character| character.is_ascii_whitespace()),
        };
        pairs.push((keyword.trim_ascii().to_owned(), value));
        text = rest.unwrap_or_default();
    }
    Ok(pairs)
}

/// Parses what follows the scheme: `[user[:password]@][host][:port][,...][/dbname][?keyword=value[&...]]`.
fn parse_url(url: &str) -> Result<Vec<(String, String)>> {
    let credentials_end = url.find(['@', '/']).filter(|&index| url[index..].starts_with('@'));
    let (credentials, rest) = credentials_end.map_or(("", url), |index| (&url[..index], &url[index + 1..]));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (authority, database) = rest.split_once('/').unwrap_or((rest, ""));
    // The text before it would be taken for a host and a port, and be sent to a resolver and printed.
    if database.contains('@') {
        return Err(
            "the URL has \"@\" after \"/\"; in a password or name, write \"/\" as %2F and \"@\" as %40".to_owned()
        );
    }
    let addresses: Vec<_> = authority.split(',').map(split_address).collect::<Result<_>>()?;
    let (hosts, ports): (Vec<_>, Vec<_>) = addresses.into_iter().unzip();
    let parts = [
        ("user", user),
        ("password", password),
        ("host", &hosts.join(",")),
        ("port", &ports.join(",")),
        ("dbname", database),
    ];
    let mut pairs: Vec<_> = parts.into_iter().filter(|(_, value)| !value.is_empty()).collect();
    for parameter in query.split_terminator('&') {
        match parameter.split_once('=') {
            Some(("ssl", "true")) => pairs.push(("sslmode", "require")),
            Some((keyword, value)) if !value.contains('=') => pairs.push((keyword, value)),
            _ => {
                return Err("each parameter of the URL needs exactly one \"=\"; in a value, write it as %3D".to_owned());
            }
        }
    }
    pairs.into_iter().map(|(keyword, value)| Ok((decode_percent(keyword)?, decode_percent(value)?))).collect()
}

/// Returns the host and the port, either of which may be empty.
fn split_address(address: &str) -> Result<(&str, &str)> {
    if address.contains('@') {
        return Err("the URL has a second \"@\"; in a user name or password, write it as %40".to_owned());
    }
    match address.strip_prefix('[').map(|rest| rest.split_once(']')) {
        None => Ok(address.split_once(':').unwrap_or((address, ""))),
        Some(Some((host, ""))) if !host.is_empty() => Ok((host, "")),
        Some(Some((host, rest))) if let Some(port) = rest.strip_prefix(':') => Ok((host, port)),
        Some(_) => Err("an IPv6 address in the URL must have the form [::1] or [::1]:5432".to_owned()),
    }
}

fn decode_percent(text: &str) -> Result<String> {
    let is_escape =
        |rest: &str| rest.get(..2).is_some_and(|it| it != "00" && it.bytes().all(|it| it.is_ascii_hexdigit()));
    let decoded = percent_decode_str(text).decode_utf8().ok().filter(|_| text.split('%').skip(1).all(is_escape));
    Ok(decoded.ok_or("the URL has an invalid percent encoding; write \"%\" as %25")?.into_owned())
}

fn parse_hosts(values: &BTreeMap<String, String>) -> Result<Vec<Host>> {
    let split_list = |keyword| values.get(keyword).map_or(Vec::new(), |list| list.split(',').collect::<Vec<_>>());
    let [names, addresses, ports] = ["host", "hostaddr", "port"].map(split_list);
    let host_count = names.len().max(addresses.len()).max(1);
    if ![0, host_count].contains(&names.len())
        || ![0, host_count].contains(&addresses.len())
        || ![0, 1, host_count].contains(&ports.len())
    {
        return Err("the lists host, hostaddr and port have different lengths".to_owned());
    }
    let build_host = |index: usize| {
        let [name, address] = [&names, &addresses].map(|list| list.get(index).copied().filter(|it| !it.is_empty()));
        if address.is_some_and(|address| address.parse::<IpAddr>().is_err()) {
            return Err("hostaddr must be an IP address".to_owned());
        }
        let port = match ports.get(index).or(ports.first()).map(|port| port.trim()) {
            None | Some("") => DEFAULT_PORT,
            Some(port) => port.parse().ok().filter(|&port| port != 0).ok_or("port must be between 1 and 65535")?,
        };
        let name = name.or(address).unwrap_or(DEFAULT_SOCKET_DIRECTORY);
        Ok(Host { name: name.to_owned(), address: address.unwrap_or(name).to_owned(), port })
    };
    (0..host_count).map(build_host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_lists_of_hosts() {
        let parameters = Parameters::parse("postgres://u@[::1]:1,%2Fsockets,db:3/app", |_| None).unwrap();
        let hosts: Vec<_> = parameters.hosts.iter().map(|host| (host.address.as_str(), host.port)).collect();
        assert_eq!(hosts, [("::1", 1), ("/sockets", 5432), ("db", 3)]);
    }

    #[test]
    fn verify_a_remote_host_by_default() {
        for (text, expected_mode) in [
            ("host=db", "verify-full"),
            ("host=192.0.2.1", "verify-full"),
            ("host=localhost,db", "verify-full"),
            ("host=localhost hostaddr=192.0.2.1", "verify-full"),
            ("host=localhost.example.com", "verify-full"),
            ("host=db channel_binding=prefer", "verify-full"),
            ("host=db channel_binding=require", "prefer"),
            ("host=db sslmode=disable", "disable"),
            ("host=localhost,127.0.0.2,::1,/sockets", "prefer"),
            ("host=db hostaddr=127.0.0.1", "prefer"),
            ("", "prefer"),
        ] {
            let parameters = Parameters::parse(&format!("user=test {text}"), |_| None).unwrap();
            assert_eq!(parameters.get_value("sslmode"), Some(expected_mode), "{text}");
        }
    }

    #[test]
    fn omit_a_misplaced_password_from_errors() {
        for text in [
            "postgres://user:hidden/x@db/app",
            "postgres://user:x@hidden@db/app",
            "postgres://user:hidden%@db/app",
            "mysql://user:hidden@db/app?a=b",
            "password=x hidden host=db",
            "password='hidden",
            "postgres://user:5432/hidden@db/app",
            "postgres://user:/hidden@db/app",
            "postgres://user:x@hidden/y@db/app",
            "postgres://user:1/x?hidden=y@db/app",
            "postgres://db/app?password=x&hidden=y",
            "password=x hidden=y",
        ] {
            let error = Parameters::parse(text, |_| None).err().expect(text);
            assert!(!error.contains("hidden"), "{error}");
        }
    }
}
