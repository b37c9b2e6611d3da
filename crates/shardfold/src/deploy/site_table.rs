//! The CSV list of sites to invite, as spreadsheets save it.

use std::collections::HashMap;
use std::path::Path;

use csv::{ReaderBuilder, StringRecord, Trim};
use shardfold_config::{MAX_SITE_COUNT, read_limited_text};
use shardfold_core::error::Result;
use shardfold_core::protocol::control::NewSite;

use super::build_file_error;
use crate::deploy::options::parse_weight;

const MAX_TABLE_BYTES: u64 = 32_000_000;
const SITE_HEADERS: [&str; 3] = ["site", "siteid", "id"];
const NAME_HEADERS: [&str; 2] = ["name", "sitename"];
const MAX_WEIGHT_HEADERS: [&str; 1] = ["maxweight"];

pub struct SiteTable {
    pub sites: Vec<NewSite>,
    pub ignored_columns: Vec<String>,
}

pub fn load_site_table(path: &Path) -> Result<SiteTable> {
    parse_site_table(&read_limited_text(path, MAX_TABLE_BYTES)?).map_err(build_file_error("use", path))
}

fn is_header(cell: &str, spellings: &[&str]) -> bool {
    spellings.contains(&cell.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "").as_str())
}

fn find_column(header: &StringRecord, spellings: &[&str]) -> std::result::Result<Option<usize>, String> {
    let mut columns = header.iter().enumerate().filter(|(_, cell)| is_header(cell, spellings));
    match (columns.next(), columns.next()) {
        (Some((_, first)), Some((_, second))) => {
            Err(format!("the columns {first:?} and {second:?} mean the same; rename one"))
        }
        (column, _) => Ok(column.map(|(index, _)| index)),
    }
}

/// The header is the first row with a site column. It decides the delimiter, and rows above it are titles.
fn parse_site_table(text: &str) -> std::result::Result<SiteTable, String> {
    let find_header = |delimiter| {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let mut records = builder.from_reader(text.as_bytes()).into_records();
        let header = records.by_ref().flatten().find(|record| record.iter().any(|cell| is_header(cell, &SITE_HEADERS)));
        Some((header?, records))
    };
    let (header, records) = [b',', b';', b'\t', b'|']
        .into_iter()
        .find_map(find_header)
        .ok_or("it has no header row with a site column; expected site,name,max_weight")?;
    let columns @ [site_column, name_column, weight_column] = [
        find_column(&header, &SITE_HEADERS)?,
        find_column(&header, &NAME_HEADERS)?,
        find_column(&header, &MAX_WEIGHT_HEADERS)?,
    ];
    let ignored =
        header.iter().enumerate().filter(|(index, cell)| !cell.is_empty() && !columns.contains(&Some(*index)));
    let ignored_columns: Vec<_> = ignored.map(|(_, cell)| cell.to_owned()).collect();
    // Ignoring a misspelled limit would give every site unlimited influence.
    if let (None, Some(column)) =
        (weight_column, ignored_columns.iter().find(|cell| cell.to_lowercase().contains("weight")))
    {
        return Err(format!("the column {column:?} is unknown; the weight limit's column is max_weight"));
    }

    let (mut sites, mut line_numbers) = (Vec::new(), HashMap::new());
    let has_unpaired_quote = text.matches('"').count() % 2 == 1;
    for record in records {
        let record = record.map_err(|error| error.to_string())?;
        if record.iter().all(str::is_empty) || record == header {
            continue;
        }
        let line_number = record.position().map_or(0, csv::Position::line);
        let get_cell = |column: Option<usize>| record.get(column?).filter(|cell| !cell.is_empty());
        if record.iter().skip(header.len()).any(|cell| !cell.is_empty()) {
            return Err(format!(
                "line {line_number} has more cells than the header; quote cells that contain the delimiter"
            ));
        }
        // A quote that is not closed would make the later rows part of its cell.
        let is_multiline = |cell: &str| cell.contains(['\n', '\r']);
        if get_cell(name_column).is_some_and(is_multiline) || has_unpaired_quote && record.iter().any(is_multiline) {
            return Err(format!(
                "line {line_number} has a cell with a line break; close its quote, or remove the break"
            ));
        }
        if has_unpaired_quote && weight_column.is_some_and(|column| column >= record.len()) {
            return Err(format!("line {line_number} ends before its max_weight; close its quote, or add the cell"));
        }
        let site_cell = get_cell(site_column).unwrap_or_default();
        let site = site_cell.parse().map_err(|_| {
            format!("line {line_number}: site {site_cell:?} must be an unsigned integer of digits only")
        })?;
        if let Some(first_line_number) = line_numbers.insert(site, line_number) {
            return Err(format!("site {site} is on both line {first_line_number} and line {line_number}"));
        }
        let parse_cell = |cell| {
            parse_weight(cell)
                .map_err(|cause| format!("line {line_number}: max_weight {cell:?}: {cause}, of digits only"))
        };
        let max_weight = get_cell(weight_column).map(parse_cell).transpose()?;
        sites.push(NewSite { site, name: get_cell(name_column).map(str::to_owned), max_weight, invitation: None });
    }
    if !(1..=MAX_SITE_COUNT).contains(&(sites.len() as u64)) {
        return Err(format!("it lists {} sites, expected 1 to {MAX_SITE_COUNT}", sites.len()));
    }
    Ok(SiteTable { sites, ignored_columns })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_quote_that_hides_rows_or_a_weight_limit() {
        for text in ["site,name\n1,\"A\n2,\"B\n", "site,notes\n1,\"A\n2,B\n", "site,name,max_weight\n1,\"A,5\n"] {
            assert!(parse_site_table(text).is_err_and(|cause| cause.starts_with("line 2")), "{text}");
        }
        for text in ["site,notes\n1,\"A\nB\"\n2,C\n", "site,name,max_weight\n1,19\" rack,5\n2,B,\n"] {
            assert_eq!(parse_site_table(text).map(|table| table.sites.len()), Ok(2));
        }
    }
}
