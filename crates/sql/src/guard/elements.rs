//! Binds a guard once for the client's values, and once for each element of its guarded arrays.

use std::collections::BTreeSet;

use livejoin_data::{Bump, EncodedValue, Row, build_array, encode_row};

use crate::limits::{GUARDED_ELEMENT_COUNT_MAX, PARAMETER_BYTES_MAX};
use crate::query::{JsonObject, ParameterError, Query};

impl Query {
    /// Returns the distinct encoded parameter rows for which the guard must return a row, or none without a guard.
    ///
    /// The first has the client's values. In each other, every guarded array is reduced to one of its elements, in every
    /// combination, since the query can read any of them. A NULL or empty array selects no row, and stays unchanged.
    pub fn bind_guard_parameters(
        &self,
        params: &JsonObject,
        claims: &JsonObject,
    ) -> Result<Vec<Vec<u8>>, ParameterError> {
        let Some(guard) = &self.guard else { return Ok(Vec::new()) };
        let whole_row = guard.encode_parameters(params, claims)?;
        if self.guard_array_indexes.is_empty() {
            return Ok(vec![whole_row]);
        }
        let arena = Bump::new();
        let mut combinations = vec![Vec::from_iter(Row::new(&whole_row).iter())];
        let mut rows = Vec::new();
        for &index in &self.guard_array_indexes {
            let array = Row::new(&whole_row).get(index).as_array();
            let elements: BTreeSet<&[u8]> =
                array.into_iter().flat_map(Row::iter_encoded).map(EncodedValue::as_bytes).collect();
            let element_count = combinations.len() * elements.len();
            if element_count > GUARDED_ELEMENT_COUNT_MAX {
                return Err(ParameterError::TooManyElements {
                    name: guard.parameters[index].name.clone(),
                    element_count,
                });
            }
            if elements.is_empty() {
                continue;
            }
            for mut values in std::mem::take(&mut combinations) {
                for element in &elements {
                    values[index] = build_array([EncodedValue::new(element).decode()], &arena);
                    combinations.push(values.clone());
                }
            }
        }
        // Each row repeats the guard's other parameters, so the rows share one size limit.
        let mut byte_count = 0;
        for row in combinations.into_iter().map(encode_row).filter(|row| *row != whole_row) {
            byte_count += row.len();
            if byte_count > PARAMETER_BYTES_MAX {
                let name = guard.parameters[self.guard_array_indexes[0]].name.clone();
                return Err(ParameterError::TooLarge { name, byte_count });
            }
            rows.push(row);
        }
        rows.insert(0, whole_row);
        Ok(rows)
    }
}
