//! Gives each option of `serve` an environment variable and a key in a TOML file.
//!
//! A setting is defined once, as a `clap` argument. The file's entries become further arguments, so
//! all three sources pass through the same validation. A flag overrides the environment, which
//! overrides the file.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, CommandFactory, FromArgMatches, value_parser};
use toml::{Table, Value};
use waybill_server::ServeOptions;

use crate::commands::Command::Serve;
use crate::{Options, logging};

const SUBCOMMAND: &str = "serve";
const CONFIG_OPTION: &str = "config";

/// The file that this process has read first.
static CONFIG_FILE: OnceLock<PathBuf> = OnceLock::new();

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
        CONFIG_FILE.get_or_init(|| path.clone());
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
        (result, _) => {
            let matches = result?;
            let mut options = Options::from_arg_matches(&matches)?;
            if let (Serve(options), Some((_, matches))) =
                (&mut options.command, matches.subcommand())
            {
                options.texts = list_setting_texts(matches);
            }
            Ok(options)
        }
    }
}

/// Parses the command line and its file again, and applies the log level.
pub fn reload_options() -> Result<ServeOptions, String> {
    if CONFIG_FILE
        .get()
        .is_some_and(|path| path.metadata().is_ok_and(|file| !file.is_file()))
    {
        return Err("--config is not a regular file, so it cannot be read again".to_owned());
    }
    let options = parse_options(std::env::args_os().collect()).map_err(|error| {
        let text = error.to_string();
        let cause = text.trim_start_matches("error: ").split("\n\n").next();
        cause.unwrap_or_default().trim_end().replace('\n', "; ")
    })?;
    let Serve(serve_options) = options.command else {
        unreachable!("only `serve` reloads its options");
    };
    logging::set_level(&options.logging);
    Ok(*serve_options)
}

fn build_serve_command() -> Command {
    let mut command = build_command();
    // This adds the global options to the subcommand.
    command.build();
    let serve = command.find_subcommand(SUBCOMMAND).expect("it is defined");
    serve.clone()
}

fn list_setting_texts(matches: &ArgMatches) -> BTreeMap<String, String> {
    let serve = build_serve_command();
    let settings = (serve.get_arguments()).filter(|it| it.get_env().is_some() && !it.is_hide_set());
    let texts = settings.filter_map(|option| {
        let values = matches
            .get_raw(option.get_id().as_str())
            .into_iter()
            .flatten();
        let text = Vec::from_iter(values.map(OsStr::to_string_lossy)).join(",");
        Some((option.get_long()?.to_owned(), text))
    });
    texts.collect()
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
    let serve = build_serve_command();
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
