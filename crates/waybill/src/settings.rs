//! Gives each option of `serve` an environment variable and a key in a TOML file.
//!
//! A setting is defined once, as a `clap` argument. The file's entries become further arguments, so
//! all three sources pass through the same validation. A flag overrides the environment, which
//! overrides the file.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, CommandFactory, FromArgMatches, value_parser};
use toml::{Table, Value};

use crate::Options;

const SUBCOMMAND: &str = "serve";
const CONFIG_OPTION: &str = "config";

/// Returns the definition of the whole command line.
pub fn build_command() -> Command {
    let config = Arg::new(CONFIG_OPTION)
        .long(CONFIG_OPTION)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help("TOML file whose keys are these options, without the leading dashes")
        .help_heading(None)
        .display_order(0);
    Options::command().mut_subcommand(SUBCOMMAND, |serve| {
        serve.arg(config).mut_args(|argument| {
            let name = argument.get_long().expect("every setting is a long option");
            let variable = format!("WAYBILL_{}", name.to_uppercase().replace('-', "_"));
            argument.env(variable)
        })
    })
}

/// Parses `arguments`, of which the first is the program name, and the file that they name.
pub fn parse_options(mut arguments: Vec<OsString>) -> Result<Options, clap::Error> {
    // This pass tolerates missing options, which the file may provide.
    let matches = (build_command().ignore_errors(true)).try_get_matches_from(&arguments)?;
    let mut config_file = None;
    if let Some(matches) = matches.subcommand_matches(SUBCOMMAND)
        && let Some(path) = matches.get_one::<PathBuf>(CONFIG_OPTION)
    {
        let file_arguments = read_config_file(path, matches).map_err(|reason| {
            let message = format!("{}: {}\n", path.display(), reason.trim_end());
            clap::Error::raw(ErrorKind::InvalidValue, message)
        })?;
        arguments.extend(file_arguments);
        config_file = Some(path);
    }
    let command =
        build_command().mut_subcommand(SUBCOMMAND, |serve| serve.mut_args(ignore_false_variable));
    let result = command.try_get_matches_from(arguments);
    match (result, config_file) {
        (Err(error), Some(path)) if error.use_stderr() => {
            let text = error.to_string();
            let cause = text.trim_start_matches("error: ").split("\n\n").next();
            let (cause, path) = (cause.unwrap_or_default(), path.display());
            let message = format!("{cause}\nOptions were also read from {path}.\n");
            Err(clap::Error::raw(error.kind(), message))
        }
        (result, _) => Options::from_arg_matches(&result?),
    }
}

/// To `clap`, a switch whose variable is `false` is present, and could conflict with other options.
fn ignore_false_variable(option: Arg) -> Arg {
    let value = option.get_env().and_then(std::env::var_os);
    match !option.get_action().takes_values() && value.is_some_and(|value| value == "false") {
        true => option.env(None),
        false => option,
    }
}

/// Returns the entries of the file that `matches` does not override, as arguments.
fn read_config_file(path: &Path, matches: &ArgMatches) -> Result<Vec<OsString>, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let table = text.parse::<Table>().map_err(|error| {
        // The full error quotes the line, and the file may be a password file given by mistake.
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count()
            + 1;
        format!("line {line_number}: {}", error.message())
    })?;
    let mut command = build_command();
    // This adds the global options to the subcommand.
    command.build();
    let serve = command.find_subcommand(SUBCOMMAND).expect("it is defined");

    let mut arguments = Vec::new();
    for (key, value) in &table {
        let is_setting = |option: &&Arg| option.get_env().is_some() && key != CONFIG_OPTION;
        let mut options = serve.get_arguments().filter(is_setting);
        let Some(option) = options.find(|option| option.get_long() == Some(key)) else {
            return Err(format!(
                "unknown key {key:?}; a key is an option of `waybill serve`, such as data-dir"
            ));
        };
        let option_arguments = convert_to_arguments(option, key, value)?;
        let source = matches.value_source(option.get_id().as_str());
        if matches!(source, None | Some(ValueSource::DefaultValue)) {
            arguments.extend(option_arguments.into_iter().map(OsString::from));
        }
    }
    Ok(arguments)
}

fn convert_to_arguments(option: &Arg, key: &str, value: &Value) -> Result<Vec<String>, String> {
    match (option.get_action().takes_values(), value) {
        (false, Value::Boolean(true)) => Ok(vec![format!("--{key}")]),
        (false, Value::Boolean(false)) => Ok(Vec::new()),
        (false, _) => Err(format!("{key} must be true or false")),
        (true, Value::String(text)) => Ok(vec![format!("--{key}={text}")]),
        (true, Value::Integer(number)) => Ok(vec![format!("--{key}={number}")]),
        (true, Value::Array(values)) => {
            let convert = |value| convert_to_arguments(option, key, value);
            let arguments: Result<Vec<_>, _> = values.iter().map(convert).collect();
            Ok(arguments?.concat())
        }
        (true, _) => Err(format!("{key} must be a string or an integer")),
    }
}
