//! Connection strings and `PG*` variables, compared with `psql`.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_command};
use crate::database::Database;

const SETUP_SQL: &str = r"
    CREATE SCHEMA app; CREATE TABLE app.items (id bigint PRIMARY KEY, team_id bigint);
    CREATE ROLE scram LOGIN SUPERUSER PASSWORD 'p@ss:''word'; CREATE ROLE plain LOGIN SUPERUSER PASSWORD 'p@ss:''word';
    CREATE ROLE certified LOGIN SUPERUSER; CREATE ROLE pathless LOGIN SUPERUSER; CREATE ROLE no_tls LOGIN SUPERUSER;
    SET password_encryption = md5; CREATE ROLE hashed LOGIN SUPERUSER PASSWORD 'p@ss:''word';
    ALTER DATABASE postgres SET search_path = app; ALTER ROLE pathless SET search_path = public";

const HBA_CONF: &str = "hostssl all scram 127.0.0.1/32 scram-sha-256
    host all plain 127.0.0.1/32 password
    host all hashed 127.0.0.1/32 md5
    hostssl all certified 127.0.0.1/32 cert
    hostnossl all no_tls 127.0.0.1/32 trust
    host all postgres,pathless 127.0.0.1/32 trust
    local all postgres trust";

/// A connection string, a variable, and whether they lead to a session that sees `app.items`.
/// `SERVER` stands for the server's address, `PAIRS` for the same as keywords, and `SOCKETS` for its socket directory.
#[rustfmt::skip]
const CASES: &[(&str, &str, bool)] = &[
    ("postgres://scram:p%40ss%3A'word@SERVER/postgres?channel_binding=require", "", true),
    (r"PAIRS user = scram password='p@ss:\'word'", "PGCHANNELBINDING=require", true),
    ("PAIRS user=scram sslmode=allow", "PGPASSWORD=p@ss:'word", true),
    ("PAIRS user=scram channel_binding=disable", "PGPASSFILE=passwords", true),
    ("PAIRS user=scram", "", false),
    ("PAIRS user=hashed passfile=passwords", "", true),
    ("PAIRS user=plain passfile=passwords sslmode=require", "", true),
    ("PAIRS user=plain passfile=passwords channel_binding=require", "", false),
    ("PAIRS user=postgres", "PGCHANNELBINDING=require", false),
    ("PAIRS user=postgres", "PGSSLMODE=verify-full", false),
    ("PAIRS user=postgres sslrootcert=other.crt", "PGSSLMODE=verify-full", false),
    ("PAIRS user=postgres sslmode=verify-full", "PGSSLROOTCERT=server.crt", true),
    ("PAIRS user=postgres sslmode=require sslrootcert=other.crt", "", false),
    ("PAIRS user=postgres sslmode=require sslrootcert=server.crt", "", true),
    ("PAIRS user=postgres sslmode=require", "HOME=home", false),
    ("PAIRS user=postgres sslmode=require", "PGSSLMODE=verify-full", true),
    ("PAIRS user=postgres host=localhost hostaddr=127.0.0.1 sslmode=verify-ca sslrootcert=server.crt", "", true),
    ("PAIRS user=postgres host=localhost hostaddr=127.0.0.1 sslmode=verify-full sslrootcert=server.crt", "", false),
    ("PAIRS user=postgres sslmode=verify_full", "", false),
    ("PAIRS user=postgres sslmod=verify-full", "", false),
    ("PAIRS user=no_tls", "", true),
    ("PAIRS user=no_tls", "PGREQUIRESSL=1", false),
    ("PAIRS user=certified sslcert=client.crt sslkey=client.key", "", true),
    ("PAIRS user=certified", "", false),
    ("PAIRS", "PGUSER=postgres", true),
    ("PAIRS user=postgres", "PGSERVICE=missing", false),
    ("PAIRS user=postgres host=SOCKETS/missing,SOCKETS target_session_attrs=read-write", "", true),
    ("postgres://postgres@SERVER", "PGDATABASE=template1", false),
    ("postgres://pathless@SERVER/postgres", "", false),
    ("postgres://pathless@SERVER/postgres?options=-csearch_path%3Dapp", "", true),
    ("postgres://pathless@SERVER/postgres", "PGOPTIONS=-c search_path=app", true),
];

#[test]
fn connect_exactly_when_libpq_does() {
    let Database { server, port } = &Database::start(SETUP_SQL);
    let directory = create_application("SELECT id FROM items");
    let write_file = |path: &str, contents: &str| {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, contents).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
    };
    for (file_name, name) in [("server", "127.0.0.1"), ("other", "other"), ("client", "certified")] {
        let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
        parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let key = rcgen::KeyPair::generate().unwrap();
        for (extension, pem) in [("crt", parameters.self_signed(&key).unwrap().pem()), ("key", key.serialize_pem())] {
            write_file(&format!("{file_name}.{extension}"), &pem);
            server.write_file(&format!("{file_name}.{extension}"), pem.as_bytes());
        }
    }
    write_file("home/.postgresql/root.crt", &fs::read_to_string(directory.path().join("other.crt")).unwrap());
    write_file("passwords", "# comment\n*:*:other:*:wrong\n127.0.0.1:*:postgres:*:p@ss\\:'word\r\n");
    let socket_directory = server.get_data_directory().display().to_string();
    server.write_file("pg_hba.conf", HBA_CONF.as_bytes());
    server.append_settings(&[
        ("ssl", "on"),
        ("ssl_ca_file", "client.crt"),
        ("unix_socket_directories", &socket_directory),
    ]);
    server.stop("fast");
    server.resume();

    let address = port.get_address();
    for &(template, variable, expected_success) in CASES {
        let text = template
            .replace("PAIRS", &format!("host=127.0.0.1 port={} dbname=postgres", address.port()))
            .replace("SERVER", &address.to_string())
            .replace("SOCKETS", &socket_directory);
        let mut psql = Command::new(server.get_program_path("psql"));
        psql.current_dir(directory.path()).env_clear().args(["-Xw", "--command=TABLE items", &text]);
        let mut livejoin = create_command(directory.path());
        livejoin.args(["check", "--postgres", &text]);
        for mut command in [psql, livejoin] {
            let output = command.env("HOME", directory.path()).envs(variable.split_once('=')).output().unwrap();
            assert_eq!(output.status.success(), expected_success, "{command:?}: {output:?}");
        }
    }
}

#[test]
fn send_no_cleartext_password_to_an_unverified_server_by_default() {
    let Database { server, port } = &Database::start("CREATE ROLE plain LOGIN SUPERUSER PASSWORD 'secret'");
    server.write_file("pg_hba.conf", b"host all all 127.0.0.1/32 password");
    server.stop("fast");
    server.resume();
    let url = format!("postgresql://plain:secret@{}/postgres", port.get_address());
    crate::setup::check_refusal("SELECT 1 AS value", &url, "asks for the password in clear text");
    let application = create_application("SELECT 1 AS value");
    fs::remove_file(application.path().join("livejoin.toml")).unwrap();
    let (is_successful, output) = crate::setup::run_check(application.path(), &format!("{url}?require_auth=password"));
    assert!(is_successful, "{output}");
}

#[test]
fn hide_the_password_in_the_arguments_of_the_supervisor() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let url = format!("postgresql://postgres:test-password@{}/postgres", database.port.get_address());
    let cluster = Cluster::start(&url, "SELECT id FROM items", SMALL_CLUSTER);
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.list_nodes()[0]["pid"])).unwrap();
    let supervisor_pid = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim();
    let arguments = fs::read_to_string(format!("/proc/{supervisor_pid}/cmdline")).unwrap();
    assert!(!arguments.contains("test-password"), "the process list shows the password of up --postgres");
}

#[test]
fn refuse_a_pooled_backend_before_changing_its_session() {
    let Database { server, port } = &Database::start("ALTER ROLE postgres SET log_statement = 'all'");
    let (listener, server_address) = (TcpListener::bind("127.0.0.1:0").unwrap(), port.get_address());
    let url = format!("postgresql://postgres@{}/postgres?sslmode=disable", listener.local_addr().unwrap());
    // Like a pooler, the proxy replaces the client's startup message by its own.
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let mut length_bytes = [0; 4];
            client.read_exact(&mut length_bytes).unwrap();
            client.read_exact(&mut vec![0; u32::from_be_bytes(length_bytes) as usize - 4]).unwrap();
            let startup_body = b"\0\x03\0\0user\0postgres\0\0";
            let mut backend = TcpStream::connect(server_address).unwrap();
            backend.write_all(&(startup_body.len() as u32 + 4).to_be_bytes()).unwrap();
            backend.write_all(startup_body).unwrap();
            for sockets in [[&client, &backend], [&backend, &client]] {
                let [mut reader, mut writer] = sockets.map(|socket| socket.try_clone().unwrap());
                std::thread::spawn(move || io::copy(&mut reader, &mut writer).and(writer.shutdown(Shutdown::Both)));
            }
        }
    });
    crate::setup::check_refusal("SELECT 1 AS value", &url, "the URL leads to a connection pooler");
    let log = server.read_log();
    assert!(log.contains("SET LOCAL") && !log.replace("SET LOCAL", "").contains("SET "), "{log}");
    assert!(!log.contains("set_config"), "{log}");
}
