use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use shardfold_config::*;
use shardfold_core::ids::SiteId;

#[test]
fn parse_size_distinguishes_decimal_and_binary_units() {
    let cases = [("0", 0), ("17", 17), ("256MB", 256_000_000), ("256 MiB", 256 << 20), ("1.5gb", 1_500_000_000)];
    for (text, expected) in cases {
        assert_eq!(parse_size(text), Ok(expected), "{text}");
    }
    for text in ["", "MB", "-1MB", "1.5", "256M", "1,5GB", "1.2.3GB", "1e9", "99999999PB", "5MB/s"] {
        assert!(parse_size(text).is_err(), "{text}");
    }
}

#[test]
fn parse_rate_distinguishes_bits_and_bytes() {
    let cases = [("100MB/s", 100_000_000), ("123B/s", 123), ("10Gbit/s", 1_250_000_000), ("2.5 Gbps", 312_500_000)];
    for (text, expected) in cases {
        assert_eq!(parse_rate(text), Ok(expected), "{text}");
    }
    assert!(parse_rate("100Mb/s").unwrap_err().message.contains("ambiguous"));
    for text in ["100", "0MB/s", "1bit/s", "10MB/h", "fast"] {
        assert!(parse_rate(text).is_err(), "{text}");
    }
}

#[test]
fn parse_duration_requires_a_unit() {
    for (text, expected_ms) in [("0", 0), ("50ms", 50), ("1.5s", 1500), ("1h30m", 5_400_000), (" 1m 5s ", 65_000)] {
        assert_eq!(parse_duration(text), Ok(Duration::from_millis(expected_ms)), "{text}");
    }
    for text in ["", "30", "5M", "-1s", "1h30", "s", "99999999999d"] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
}

#[test]
fn parse_site_list_sorts_and_limits_ids() {
    let sites = parse_site_list("100, 3-5,4,18446744073709551615,").unwrap();
    assert_eq!(sites, [3, 4, 5, 100, u64::MAX].map(SiteId));
    assert_eq!(format_site_list(&sites), "3-5,100,18446744073709551615");
    assert_eq!(parse_site_list("7\r\n1-2\n\n"), Ok([1, 2, 7].map(SiteId).into()));
    for text in ["", "5-3", "-1", "1-", "1 2", "a", "0-18446744073709551615"] {
        assert!(parse_site_list(text).is_err(), "{text}");
    }
}

#[test]
fn save_and_load_keep_exact_sizes_and_private_mode() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    let text = "format_version = 1\nname = 'a'\nlisten = '127.0.0.1:1'\ndata_directory = 'data'\ncoordinators = []\n\
        memory_limit = '268435457B'\nmax_ingress = '10Gbit/s'\n\
        [credentials]\nca_certificate = ''\ncertificate = ''\nprivate_key = ''";
    std::fs::write(&path, text).unwrap();
    AggregatorConfig::load(&path).unwrap().save(&path).unwrap();
    let config = AggregatorConfig::load(&path).unwrap();
    assert_eq!((config.memory_limit, config.max_ingress, config.spool_limit), (268_435_457, Some(1_250_000_000), None));
    assert_eq!(config.data_directory, directory.path().join("data"));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn load_names_the_cause_without_quoting_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("profile.toml");
    let load_error = |text: &str| {
        std::fs::write(&path, text).unwrap();
        Profile::load(&path).err().unwrap().message
    };
    assert!(load_error("format_version = 2\nfuture = 1").contains("format_version is 2"));
    let message = load_error("format_version = 1\nprivate_key = \"SECRET");
    assert!(message.contains("line 2") && !message.contains("SECRET"), "{message}");
}

#[test]
fn refuse_thousands_separators_in_a_site_list() {
    for text in ["1-1,800", "1-10,000", "1,000-1,200"] {
        assert!(parse_site_list(text).unwrap_err().message.contains("thousands"), "{text}");
    }
    for (text, site_count) in [("1-8,100", 9), ("1,800", 2), ("001-008,010", 9), ("1,,100", 2)] {
        assert_eq!(parse_site_list(text).unwrap().len(), site_count, "{text}");
    }
}
