use std::fs;
use std::os::unix::fs::PermissionsExt;

use lanternwire_crypto::{Identity, Rng};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_node::{Home, Role, Settings};
use lanternwire_protocol::Params;
use rand::SeedableRng;
use tempfile::TempDir;

fn home() -> (TempDir, Home) {
    let spec = Spec::named(Params::default(), 1, 1, 0);
    let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
    let settings = Settings {
        listen_public: "0.0.0.0:7401".parse().ok(),
        address: "relay.example.org:7400".parse().ok(),
        ..Settings::new(Role::Relay, "0.0.0.0:7400".parse().unwrap())
    };
    let folder = tempfile::tempdir().unwrap();
    let home = Home::create(folder.path(), settings, &coalition.network, &coalition.relays[0]);
    (folder, home.unwrap())
}

#[test]
fn settings_and_keys_saved_by_windows_editors_read_the_same() {
    let utf16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    for save in [utf16, |text: &str| text.into()] {
        let (_folder, home) = home();
        for file in [Home::SETTINGS, Home::IDENTITY].map(|name| home.path.join(name)) {
            let text = fs::read_to_string(&file).unwrap().replace('\n', "\r\n");
            fs::write(file, save(&format!("\u{feff}{text}"))).unwrap();
        }
        let read = Home::open(&home.path).unwrap();
        assert_eq!((read.settings, read.identity.id()), (home.settings, home.identity.id()));
    }
}

#[test]
fn a_typing_error_in_the_settings_is_named() {
    let (_folder, home) = home();
    let file = home.path.join(Home::SETTINGS);
    let good = fs::read_to_string(&file).unwrap();
    for (from, to, named) in [
        ("listen_public", "listen_pubilc", "unknown field `listen_pubilc`"),
        ("\"relay\"", "\"rleay\"", "expected one of `relay`"),
        ("example.org:7400", "example.org", "write HOST:PORT"),
        ("address", "# address", "needs a line like address ="),
        ("role", "metrics = \"0.0.0.0:9\"\nrole", "loopback"),
    ] {
        fs::write(&file, good.replace(from, to)).unwrap();
        let error = Home::open(&home.path).unwrap_err().to_string();
        assert!(error.contains(named) && error.contains("node.toml"), "{error}");
    }
}

#[test]
fn variables_take_the_place_of_settings_and_a_wrong_one_is_named() {
    let (_folder, home) = home();
    let text = "role = 'gateway'\nlisten_public = '[::]:443'\nstop_seconds = 30";
    fs::write(home.path.join(Home::SETTINGS), text).unwrap();
    let open = |all: &[(&str, &str)]| {
        let named = |(name, text): &(_, &str)| (format!("LANTERNWIRE_{name}").into(), text.into());
        Home::open_with(&home.path, all.iter().map(named))
    };
    let read = open(&[
        ("NODE_LISTEN_PUBLIC", "[::]:8443"),
        ("NODE_PLAIN_HTTP", "true"),
        ("NODE_PROXIES", "::1, 10.0.0.0/8"),
        ("NODE_MAX_MBIT_PER_SECOND", "50"),
        ("NODE_STOP_SECONDS", ""),
        ("SERVICE_PORT", "7400"),
    ]);
    let options = read.as_ref().unwrap().options();
    assert_eq!((options.public.unwrap().port(), options.https.proxies.len()), (8443, 2));
    assert_eq!(
        (options.bandwidth, read.unwrap().settings.stop_seconds),
        (Some(6_250_000), Some(30))
    );
    for (name, value, cause) in [
        ("NODE_LISTEN_PUBILC", "[::]:1", "unknown field `listen_pubilc`"),
        ("NODE_LISTEN_METRICS", "everywhere", "socket address"),
        ("NODE_MAX_MBIT_PER_SECOND", "0", "nonzero"),
        ("NODE_STOP_SECONDS", "2", "must be over 2"),
        ("NODE_METRICS", "0.0.0.0:9", "set listen_metrics"),
        ("NODE_PAGE", "0.0.0.0:9", "has no page"),
        ("NODE_ROLE", "relay", "only node.toml"),
    ] {
        let error = open(&[(name, value)]).unwrap_err().to_string();
        assert!(error.contains(name) && error.contains(cause), "{error}");
    }
    assert_eq!(fs::read_to_string(home.path.join(Home::SETTINGS)).unwrap(), text);
}

#[test]
fn a_relay_s_old_public_port_is_noted_and_not_opened() {
    let (_folder, home) = home();
    let read = Home::open(&home.path).unwrap();
    assert!(read.settings.note().is_some() && read.options().public.is_none());
}

#[test]
fn a_gateway_s_settings_that_cannot_work_are_refused_with_their_cause() {
    let (_folder, home) = home();
    let open = |lines: &str| {
        let text = format!("role = 'gateway'\nlisten_public = '[::]:443'\n{lines}");
        fs::write(home.path.join(Home::SETTINGS), text).unwrap();
        Home::open(&home.path).map(|home| home.options().https.proxies.len())
    };
    assert_eq!(open("plain_http = true\nproxies = ['::1', '10.0.0.0/8']").unwrap(), 2);
    for (lines, named) in [
        ("listen = '[::]:7400'", "has no listen"),
        ("plain_http = true", "needs a line like proxies"),
        ("proxies = ['nginx']", "\"nginx\" in proxies"),
        ("certificate = 'a.pem'", "go together"),
        ("acme_domains = ['example.org']", "acme_directory"),
        ("plain_http = true\nproxies = ['::1']\ncertificate = 'a'\nprivate_key = 'b'", "only one"),
    ] {
        let error = open(lines).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn a_torn_or_altered_key_or_genesis_is_refused_and_never_quoted() {
    let (_folder, home) = home();
    let secret = hex::encode(home.identity.seed());
    for name in [Home::IDENTITY, Home::GENESIS] {
        let file = home.path.join(name);
        let good = fs::read(&file).unwrap();
        let mut altered = good.clone();
        altered[good.len() - 5] = if good[good.len() - 5] == b'0' { b'1' } else { b'0' };
        for bad in [&[][..], &good[..good.len() / 2], &good[..good.len() - 3], &altered] {
            fs::write(&file, bad).unwrap();
            let error = Home::open(&home.path).unwrap_err().to_string();
            assert!(error.contains(name) && !error.contains(&secret[..8]), "{error}");
        }
        fs::write(&file, good).unwrap();
    }
    assert!(Home::open(&home.path).is_ok());
}

#[test]
fn a_key_is_private_and_never_overwritten() {
    let (_folder, home) = home();
    let mode = fs::metadata(home.path.join(Home::IDENTITY)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    let other = Identity::from_seed([1; 32]);
    assert!(Home::create(&home.path, home.settings.clone(), &home.network, &other).is_err());
    assert_eq!(Home::open(&home.path).unwrap().identity.id(), home.identity.id());
}
