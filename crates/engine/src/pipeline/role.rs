//! Where the frames of a database come from, and who waits for their syncs.

use crate::Database;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Role {
    /// Neither writes nor frames have been accepted since the start or the end of the last epoch.
    #[default]
    Undecided,
    Primary,
    /// The commits of the primary wait for this node's syncs.
    SynchronousFollower,
    AsynchronousFollower,
}

impl Database {
    fn get_role(&self) -> Role {
        *self.pipeline.role.lock()
    }

    /// Sets the role to `new_role` if it is one of `old_roles`.
    pub(crate) fn change_role(&self, old_roles: &[Role], new_role: Role) {
        let mut role = self.pipeline.role.lock();
        if old_roles.contains(&role) {
            *role = new_role;
        }
    }

    pub(crate) fn is_primary(&self) -> bool {
        self.get_role() == Role::Primary
    }

    pub(crate) fn is_follower(&self) -> bool {
        matches!(
            self.get_role(),
            Role::SynchronousFollower | Role::AsynchronousFollower
        )
    }

    /// Returns whether a client's reply waits for the next sync of this node.
    pub(crate) fn is_sync_awaited(&self) -> bool {
        matches!(self.get_role(), Role::Primary | Role::SynchronousFollower)
    }

    /// Sets whether commits of the primary wait for this follower's syncs, which then must not be
    /// delayed.
    pub fn set_awaited_by_primary(&self, is_awaited: bool) {
        use Role::{AsynchronousFollower, SynchronousFollower, Undecided};
        if is_awaited {
            self.change_role(&[Undecided, AsynchronousFollower], SynchronousFollower);
        } else {
            self.change_role(&[SynchronousFollower], AsynchronousFollower);
        }
    }
}
