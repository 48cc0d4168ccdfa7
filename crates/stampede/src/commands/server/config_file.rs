//! The settings file of `stampede server`. Its values become the defaults of the flags.

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Context, bail};
use clap::{Args, Command, FromArgMatches};
use toml::{Table, Value};

use super::Arguments;

/// Parses `flags` and the environment again, on top of the file at `path`.
pub(super) fn parse_with_file(
    path: &Path,
    flags: impl IntoIterator<Item = OsString>,
) -> anyhow::Result<Arguments> {
    let read_file = || parse_with_text(&std::fs::read_to_string(path)?, flags);
    read_file().with_context(|| format!("cannot use the settings file {}", path.display()))
}

fn parse_with_text(
    text: &str,
    flags: impl IntoIterator<Item = OsString>,
) -> anyhow::Result<Arguments> {
    let mut command = Arguments::augment_args(Command::new("stampede server").no_binary_name(true));
    for (key, value) in text.parse::<Table>()? {
        let id = key.replace('-', "_");
        if id == "config" || command.get_arguments().all(|argument| argument.get_id() != &id) {
            bail!("unknown key {key:?}; the keys are the flags of `stampede server --help`");
        }
        command = command.mut_arg(id, |argument| argument.default_value(format_value(&value)));
    }
    Ok(Arguments::from_arg_matches(&command.try_get_matches_from(flags)?)?)
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(format_value).collect::<Vec<_>>().join(","),
        _ => value.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_override_the_file() {
        let text = "zone = 'east'\nworkers = 4\nseeds = ['00c0ffee@a:1', 'b:2']\ninsecure = true\n\
                    memory-limit = '1 GiB'";
        let options =
            parse_with_text(text, ["--workers=2".into()]).unwrap().into_options().unwrap();
        assert_eq!((options.zone.as_str(), options.worker_count), ("east", 2));
        assert_eq!(options.seeds.to_string(), "00c0ffee@a:1,b:2");
        assert_eq!((options.is_insecure, options.memory_limit_bytes), (true, 1 << 30));
    }

    #[test]
    fn unknown_key_and_invalid_value_are_named() {
        for (text, expected) in [("wrkers = 4", "wrkers"), ("workers = 'many'", "many")] {
            let error = parse_with_text(text, []).err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
