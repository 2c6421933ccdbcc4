//! Size limits that clients can rely on.

/// Maximum length of a key.
pub const MAX_KEY_BYTES: usize = 4 << 10;
/// Maximum sum of the value lengths of a row. A value other than `TEXT` and `BYTES` counts as 8 bytes.
pub const MAX_ROW_BYTES: usize = 4 << 20;
/// Maximum encoded length of one request, and of the after-images of one commit.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Maximum encoded length of one reply.
pub const MAX_REPLY_BYTES: usize = 64 << 20;
/// The rows or index entries after which a `FIND` returns a cursor.
pub const MAX_EXAMINED_ROW_COUNT: usize = 100_000;
/// The length of the examined rows after which a `FIND` returns a cursor.
pub const MAX_EXAMINED_BYTES: usize = 64 << 20;
/// The encoded length of the returned rows after which a `FIND` returns a cursor.
pub const MAX_FOUND_BYTES: usize = 32 << 20;
/// Maximum number of `WHERE` conditions of a `FIND`.
pub const MAX_CONDITION_COUNT: usize = 64;
/// Maximum length of a commit id.
pub const MAX_COMMIT_ID_BYTES: usize = 128;
/// Maximum length of a table or column name.
pub const MAX_NAME_BYTES: usize = 128;
/// Maximum number of columns of a table.
pub const MAX_COLUMN_COUNT: usize = 1024;
/// The columns of all tables together. Every checkpoint and seed holds their definitions.
pub const MAX_TOTAL_COLUMN_COUNT: usize = 128 << 10;
/// The length of a value that `MERGE` sets in an import.
pub const MAX_MERGED_VALUE_BYTES: usize = 8 << 10;
/// Maximum number of tables of a database.
pub const MAX_TABLE_COUNT: usize = 4096;
/// Maximum number of digits after the decimal point of a `DECIMAL`.
pub const MAX_DECIMAL_SCALE: u8 = 18;
/// Maximum number of indexes of a table.
pub const MAX_INDEX_COUNT: usize = 16;
/// Maximum number of indexes of a database.
pub const MAX_TOTAL_INDEX_COUNT: usize = 1024;
/// Maximum number of columns of an index.
pub const MAX_INDEXED_COLUMN_COUNT: usize = 8;
/// Maximum encoded length of the index entries of one commit, or of one part of an import.
pub const MAX_INDEX_ENTRY_BYTES: usize = 32 << 20;
/// The text of the values that one commit returns, with 8 bytes more for each. It is stored with the commit id.
pub const MAX_RETURNED_BYTES: usize = 16 << 10;
/// Maximum length of the name of a user.
pub const MAX_USER_NAME_BYTES: usize = 64;
/// Maximum number of users.
pub const MAX_USER_COUNT: usize = 4096;
/// Maximum number of grants of a user. Each operation is compared with them.
pub const MAX_GRANT_COUNT: usize = 256;
/// The grants of all users together. Every checkpoint and seed holds them.
pub const MAX_TOTAL_GRANT_COUNT: usize = 64 << 10;
/// Maximum length of the prefix of a grant.
pub const MAX_GRANT_PREFIX_BYTES: usize = 256;
/// Maximum number of valid secrets of a user.
pub const MAX_SECRET_COUNT: usize = 8;
