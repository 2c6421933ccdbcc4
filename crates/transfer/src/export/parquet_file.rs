//! Writes a table as Parquet. Row groups are encoded and compressed on several threads, and joined in order.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use parquet::basic::{
    Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType, ZstdLevel,
};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{SchemaDescriptor, Type};
use waybill_client::{ColumnType, Lsn, RowPage};
use waybill_protocol::Value;

use super::fields::RowFields;
use crate::values::FieldValue;

/// The length of the pages of one row group, as the node has sent them.
pub const ROW_GROUP_BYTES: usize = 16 << 20;
/// A signed 64-bit integer has up to 19 digits, which Parquet's `INT64` decimals do not allow.
const DECIMAL_PRECISION: i32 = 19;
const DECIMAL_BYTES: usize = 9;
const WRITE_BATCH_LENGTH: usize = 1024;

/// The encoded columns of consecutive rows.
pub struct RowGroup(Vec<(Bytes, ColumnCloseResult)>);

pub struct ParquetEncoder {
    fields: RowFields,
    types: Vec<ColumnType>,
    schema: SchemaDescriptor,
    properties: WriterPropertiesPtr,
}

/// The values of one field.
#[derive(Default)]
struct ColumnBuffer {
    /// 0 for each null, and 1 for each value.
    levels: Vec<i16>,
    integers: Vec<i64>,
    bytes: Vec<u8>,
    /// The end of each value in `bytes`.
    ends: Vec<usize>,
}

impl ParquetEncoder {
    pub fn new(fields: RowFields, table: &str, lsn: Lsn) -> Result<Self> {
        let types = fields.list_types();
        let columns = fields.names.iter().zip(&types);
        let columns =
            columns.map(|(name, &column_type)| Ok(describe_column(name, column_type)?.into()));
        let schema =
            Type::group_type_builder("schema").with_fields(columns.collect::<Result<_>>()?);
        let metadata = [
            ("waybill.table", table.to_owned()),
            ("waybill.lsn", lsn.to_string()),
        ];
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            // A larger one only delays the discovery that the values of a column are distinct.
            .set_dictionary_page_size_limit(128 << 10)
            .set_key_value_metadata(Some(
                metadata
                    .map(|(key, value)| KeyValue::new(key.into(), value))
                    .into(),
            ));
        Ok(Self {
            fields,
            types,
            schema: SchemaDescriptor::new(schema.build()?.into()),
            properties: properties.build().into(),
        })
    }

    pub fn encode_row_group(&self, pages: &[RowPage]) -> Result<RowGroup> {
        let mut buffers = Vec::from_iter(self.types.iter().map(|_| ColumnBuffer::default()));
        for page in pages {
            self.fields.visit_rows(page, |values| {
                let mut columns = buffers.iter_mut().zip(&self.types).zip(&*values);
                columns.try_for_each(|((buffer, &column_type), value)| {
                    buffer.add_value(column_type, value)
                })
            })?;
        }
        let encode_column = |(buffer, column): (ColumnBuffer, _)| {
            let mut output = TrackedWrite::new(Vec::new());
            let pages = Box::new(SerializedPageWriter::new(&mut output));
            let mut writer = get_column_writer(Arc::clone(column), self.properties.clone(), pages);
            buffer.write_values(&mut writer)?;
            let result = writer.close()?;
            Ok((output.into_inner()?.into(), result))
        };
        let columns = buffers
            .into_iter()
            .zip(self.schema.columns())
            .map(encode_column);
        columns.collect::<Result<_>>().map(RowGroup)
    }

    /// Writes the footer only if `row_groups` end without an error. No reader accepts a file without it.
    pub fn write_file(
        &self,
        file: &File,
        row_groups: impl Iterator<Item = Result<RowGroup>>,
    ) -> Result<()> {
        let mut writer = SerializedFileWriter::new(
            file,
            self.schema.root_schema_ptr(),
            self.properties.clone(),
        )?;
        for row_group in row_groups {
            let (columns, mut group_writer) = (row_group?.0, writer.next_row_group()?);
            for (bytes, result) in columns {
                group_writer.append_column(&bytes, result)?;
            }
            group_writer.close()?;
        }
        Ok(writer.close().map(drop)?)
    }
}

fn describe_column(name: &str, column_type: ColumnType) -> parquet::errors::Result<Type> {
    let describe = |physical_type| {
        Type::primitive_type_builder(name, physical_type).with_repetition(Repetition::OPTIONAL)
    };
    match column_type {
        ColumnType::Int => describe(PhysicalType::INT64),
        ColumnType::Bool => describe(PhysicalType::BOOLEAN),
        ColumnType::Bytes => describe(PhysicalType::BYTE_ARRAY),
        ColumnType::Text => {
            describe(PhysicalType::BYTE_ARRAY).with_logical_type(Some(LogicalType::String))
        }
        ColumnType::Timestamp => describe(PhysicalType::INT64)
            .with_logical_type(Some(LogicalType::timestamp(true, TimeUnit::MICROS))),
        ColumnType::Decimal { scale } => describe(PhysicalType::FIXED_LEN_BYTE_ARRAY)
            .with_length(DECIMAL_BYTES as i32)
            .with_logical_type(Some(LogicalType::decimal(scale.into(), DECIMAL_PRECISION)))
            .with_precision(DECIMAL_PRECISION)
            .with_scale(scale.into()),
    }
    .build()
}

impl ColumnBuffer {
    #[inline]
    fn add_value(&mut self, column_type: ColumnType, value: &FieldValue<'_>) -> Result<()> {
        let is_present = !matches!(value, FieldValue::Null);
        self.levels.push(is_present.into());
        if !is_present {
            return Ok(());
        }
        let value = match column_type.is_integer() {
            true => (column_type.parse_value(value.as_bytes()))
                .map_err(|error| anyhow!("a {column_type} value {error}"))?,
            false => Value::Bytes(value.as_bytes()),
        };
        match (value, column_type) {
            (Value::Integer(units), ColumnType::Decimal { .. }) => {
                let bytes = i128::from(units).to_be_bytes();
                self.add_bytes(&bytes[bytes.len() - DECIMAL_BYTES..]);
            }
            (Value::Integer(integer), _) => self.integers.push(integer),
            (Value::Bytes(bytes), _) => self.add_bytes(bytes),
        }
        Ok(())
    }

    #[inline]
    fn add_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.ends.push(self.bytes.len());
    }

    fn write_values(self, writer: &mut ColumnWriter<'_>) -> Result<()> {
        let (bytes, mut start) = (Bytes::from(self.bytes), 0);
        let mut byte_arrays = (self.ends.iter())
            .map(|&end| ByteArray::from(bytes.slice(std::mem::replace(&mut start, end)..end)));
        let mut integers = self.integers.into_iter();
        for levels in self.levels.chunks(WRITE_BATCH_LENGTH) {
            let count = levels.iter().filter(|&&level| level == 1).count();
            let (byte_arrays, integers) = (
                byte_arrays.by_ref().take(count),
                integers.by_ref().take(count),
            );
            let levels = Some(levels);
            match writer {
                ColumnWriter::Int64ColumnWriter(writer) => {
                    writer.write_batch(&Vec::from_iter(integers), levels, None)
                }
                ColumnWriter::BoolColumnWriter(writer) => writer.write_batch(
                    &Vec::from_iter(integers.map(|flag| flag != 0)),
                    levels,
                    None,
                ),
                ColumnWriter::ByteArrayColumnWriter(writer) => {
                    writer.write_batch(&Vec::from_iter(byte_arrays), levels, None)
                }
                ColumnWriter::FixedLenByteArrayColumnWriter(writer) => {
                    writer.write_batch(&Vec::from_iter(byte_arrays.map(Into::into)), levels, None)
                }
                _ => unreachable!("describe_column uses no other type"),
            }?;
        }
        Ok(())
    }
}
