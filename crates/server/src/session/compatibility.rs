//! Commands of other servers that change the meaning of the requests after them.
//!
//! A client sends those requests without waiting for the reply, or ignores it. Refusing only the
//! command would apply them in a way that the client does not expect.

use waybill_protocol::{Command, Error, ErrorCode};

/// What the client believes about its connection.
#[derive(Default)]
pub(super) struct UnsupportedModes {
    is_in_multi: bool,
    has_selected_other_database: bool,
}

impl UnsupportedModes {
    /// Tracks the modes, and fails if `command` must not run in them. Call it before authorization,
    /// because a client pipelines its requests behind a refused command too.
    #[inline]
    pub fn check_command(&mut self, command: &Command<'_>) -> Result<(), Error> {
        const MULTI_ADVICE: &str =
            "one COMMIT is a transaction, so send the pipeline without MULTI";
        match command {
            Command::Quit | Command::DisableReplies => {}
            Command::BeginMulti => self.is_in_multi = true,
            Command::ExecuteMulti | Command::DiscardMulti if !self.is_in_multi => {
                return Err(Error::invalid("EXEC or DISCARD without MULTI"));
            }
            Command::DiscardMulti => self.is_in_multi = false,
            Command::ExecuteMulti => {
                self.is_in_multi = false;
                let message = format_args!("nothing since MULTI was executed; {MULTI_ADVICE}");
                return Err(Error::new(ErrorCode::ExecAbort, message));
            }
            _ if self.is_in_multi => {
                return Err(Error::invalid(format_args!(
                    "no command is executed between MULTI and EXEC or DISCARD; {MULTI_ADVICE}"
                )));
            }
            Command::SelectDatabase { is_default: true } => {
                self.has_selected_other_database = false;
            }
            Command::SelectDatabase { is_default: false } => {
                self.has_selected_other_database = true;
                return Err(reject_other_database());
            }
            _ if self.has_selected_other_database => return Err(reject_other_database()),
            _ => {}
        }
        Ok(())
    }
}

fn reject_other_database() -> Error {
    Error::invalid("only database 0 exists; this connection executes no command until SELECT 0")
}
