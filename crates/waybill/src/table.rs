//! Aligned columns of text.

use std::io::{self, Write};

/// Prints `header` and `rows` on standard output.
pub fn print_table<const N: usize>(header: [&str; N], rows: &[[String; N]]) -> io::Result<()> {
    let header = header.map(str::to_owned);
    let lines = || std::iter::once(&header).chain(rows);
    let get_width = |column: usize| lines().map(|cells| cells[column].len()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(get_width);
    let mut output = io::stdout().lock();
    for cells in lines() {
        let cells = cells.iter().zip(widths);
        let cells: Vec<_> = cells
            .map(|(cell, width)| format!("{cell:width$}"))
            .collect();
        writeln!(output, "{}", cells.join("  ").trim_end())?;
    }
    Ok(())
}
