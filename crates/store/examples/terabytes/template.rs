//! Copies a table file under other keys, and leaves a hole for each page of zeros.
//!
//! The store's writer would take hours to copy and checksum terabytes of zeros. A CRC is linear, so
//! each digit of the keys changes the checksum of an extent by a constant, which is computed once.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use waybill_sstable::SstableInfo;
use waybill_sstable::extent::{self, PAGE_BYTES};
use waybill_sstable::footer::{self, Footer, Layout, Properties};

use crate::Result;

/// The part of each key that a copy replaces by its index.
pub const PLACEHOLDER: &str = "000000";
const FILTER_LINE_BYTES: usize = 64;

/// The first page of an extent. Its other pages are zeros.
struct TemplatePage {
    offset: u64,
    bytes: Vec<u8>,
    /// For each digit of the index and each of its values, the change of the checksum.
    checksum_changes: Vec<[u64; 10]>,
    /// Where the index begins.
    index_offsets: Vec<usize>,
}

pub struct Template {
    info: SstableInfo,
    layout: Layout,
    pages: Vec<TemplatePage>,
}

fn find_index_offsets(bytes: &[u8]) -> Vec<usize> {
    let pattern = format!("{PLACEHOLDER}/");
    let matches = bytes.windows(pattern.len()).enumerate();
    Vec::from_iter(
        matches.filter_map(|(offset, text)| (text == pattern.as_bytes()).then_some(offset)),
    )
}

fn write_digits(bytes: &mut [u8], offsets: &[usize], digits: &str) {
    for &offset in offsets {
        bytes[offset..][..digits.len()].copy_from_slice(digits.as_bytes());
    }
}

impl Template {
    pub fn read(path: &Path, info: SstableInfo) -> Result<Self> {
        let mut file_bytes = std::fs::read(path)?;
        let footer_offset = footer::get_footer_range(info.length).start;
        let layout =
            Footer::decode(&file_bytes[footer_offset as usize..], path, footer_offset)?.layout;
        let (mut pages, mut first_page) = (Vec::new(), 0);
        while first_page < layout.page_count {
            let bytes = &mut file_bytes[first_page as usize * PAGE_BYTES..];
            let page_count = extent::get_page_count(bytes);
            let bytes = &mut bytes[..page_count as usize * PAGE_BYTES];
            assert!(bytes[PAGE_BYTES..].iter().all(|&byte| byte == 0));
            if layout.get_filter_pages().contains(&first_page) {
                // Such a filter admits the keys of every copy.
                bytes[FILTER_LINE_BYTES..].fill(u8::MAX);
            }
            let checksum = extent::compute_checksum(bytes, layout.salt, first_page);
            bytes[..size_of::<u64>()].copy_from_slice(&checksum.to_le_bytes());
            let index_offsets = find_index_offsets(&bytes[..PAGE_BYTES]);
            let mut compute_change = |position: usize, digit: usize| {
                let mut digits = PLACEHOLDER.to_owned();
                digits.replace_range(position..=position, &digit.to_string());
                write_digits(bytes, &index_offsets, &digits);
                checksum ^ extent::compute_checksum(bytes, layout.salt, first_page)
            };
            let checksum_changes = (0..PLACEHOLDER.len())
                .map(|position| std::array::from_fn(|digit| compute_change(position, digit)))
                .collect();
            pages.push(TemplatePage {
                offset: u64::from(first_page) * PAGE_BYTES as u64,
                bytes: bytes[..PAGE_BYTES].to_vec(),
                checksum_changes,
                index_offsets,
            });
            first_page += page_count;
        }
        Ok(Self {
            info,
            layout,
            pages,
        })
    }

    pub fn write_copy(&self, path: &Path, index: u64) -> Result<SstableInfo> {
        let digits = format!("{index:0width$}", width = PLACEHOLDER.len());
        let (file, mut layout) = (File::create(path)?, self.layout);
        layout.extent_digest = 0;
        for page in &self.pages {
            let mut bytes = page.bytes.clone();
            write_digits(&mut bytes, &page.index_offsets, &digits);
            let checksum = (page.checksum_changes.iter().zip(digits.bytes())).fold(
                extent::get_checksum(&bytes),
                |checksum, (changes, digit)| checksum ^ changes[usize::from(digit - b'0')],
            );
            bytes[..size_of::<u64>()].copy_from_slice(&checksum.to_le_bytes());
            file.write_all_at(&bytes, page.offset)?;
            layout.extent_digest = footer::extend_digest(layout.extent_digest, checksum);
        }
        let footer_offset = footer::get_footer_range(self.info.length).start;
        let footer_bytes = footer::encode_footer(layout, &Properties::default());
        file.write_all_at(&footer_bytes, footer_offset)?;
        let mut info = SstableInfo {
            length: footer_offset + footer_bytes.len() as u64,
            checksum: footer::compute_file_checksum(&footer_bytes),
            ..self.info.clone()
        };
        for key in [&mut info.first_key, &mut info.last_key] {
            let offsets = find_index_offsets(key);
            write_digits(key, &offsets, &digits);
        }
        Ok(info)
    }
}
