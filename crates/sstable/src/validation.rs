//! Checks what a checksum cannot show: that the writer of a file has followed the format.

use std::fmt::Debug;

use waybill_entry::EntryValue;

use crate::SstableInfo;
use crate::block::{Block, KeyBuffer, Record};
use crate::extent::{self, Extent};
use crate::footer::{Footer, Layout, get_footer_range};

/// Knows the format of the values of a file.
pub trait ValueValidator: Debug + Send + Sync {
    /// Returns whether every reader of `value` can decode it.
    fn is_valid(&self, value: EntryValue<&[u8]>) -> bool;
}

/// The error is the rule that is broken.
pub type Validity<T = ()> = Result<T, &'static str>;

#[inline]
pub fn require(condition: bool, problem: &'static str) -> Validity {
    if condition { Ok(()) } else { Err(problem) }
}

/// Checks that the sections are in order and fill the file that `info` describes.
pub fn validate_layout(layout: &Layout, info: &SstableInfo) -> Validity {
    let Layout {
        root,
        data_page_count,
        page_count,
        ..
    } = *layout;
    require(
        Extent::from_page(page_count).get_offset() == get_footer_range(info.length).start,
        "its page count does not match the file length",
    )?;
    require(
        root.first_page.saturating_add(root.page_count) < page_count,
        "no filter page follows the root",
    )?;
    let has_ordered_sections = match root.first_page {
        0 => data_page_count == root.page_count,
        _ => root.page_count > 0 && (1..=root.first_page).contains(&data_page_count),
    };
    require(
        has_ordered_sections,
        "the data pages do not precede the root",
    )?;
    require(
        (data_page_count == 0) == (info.entry_count == 0),
        "its data page count does not match the entry count",
    )
}

/// Checks the extent `bytes` at `first_page`, which is in the current format, except for its values.
/// If it is a block, its last key is left in `last_key`.
pub fn validate_extent(
    bytes: &[u8],
    first_page: u32,
    (footer, info): (&Footer, &SstableInfo),
    last_key: &mut KeyBuffer,
) -> Validity {
    if footer.layout.get_filter_pages().contains(&first_page) {
        return require(
            extent::get_page_count(bytes) == 1,
            "a filter extent has several pages",
        );
    }
    require(
        extent::get_previous_page_count(bytes) <= first_page,
        "its predecessor starts before the file",
    )?;
    let block = Block::new(bytes);
    if first_page >= footer.layout.data_page_count {
        return block.validate(last_key, Some(&|record| validate_child(record, first_page)));
    }
    block.validate(last_key, None)?;
    require(
        *info.first_key <= *block.get_first_key() && **last_key <= *info.last_key,
        "a key is outside the range of the file",
    )
}

/// A child precedes its parent, so each search of the index ends.
fn validate_child(record: &Record, parent_page: u32) -> Validity {
    let child = Extent::decode(record.version);
    require(
        child.page_count > 0
            && child.first_page.saturating_add(child.page_count) <= parent_page
            && (child.first_page > 0 || record.get_kind().is_tombstone()),
        "an index entry has an invalid child",
    )
}
