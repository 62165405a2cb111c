//! Aggregates of every type, after other inputs were added and retracted.

use livejoin_data::*;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::oracle::{Oracle, Outcome};
use crate::values::{Operand, generate_operand, list_types};

fn compute_aggregate(oracle: &mut Oracle, name: &str, inputs: &[Operand], data_type: &DataType) -> Outcome {
    let mut arguments = vec![Expr::new_column((), data_type.clone())];
    arguments.extend((name == "string_agg").then(|| Expr::new_string(", ")));
    let call = match resolve_aggregate(name, arguments) {
        Ok(call) => call,
        Err(error) => return error.into(),
    };
    let (arena, mut datums) = (Bump::new(), inputs.iter().map(|input| input.value.as_datum()).collect::<Vec<_>>());
    let Some(mut accumulator) = Accumulator::new(&call.function, data_type) else {
        if !call.function.depends_on_order() {
            datums.sort_by(|left, right| left.compare_as(*right, data_type));
        }
        return Outcome::from_result(call.function.finish_ordered(datums, &arena), &call.data_type);
    };
    let retracted: Vec<Operand> = (0..4).map(|_| generate_operand(&mut oracle.random, data_type)).collect();
    let mut updates: Vec<(Datum<'_>, i64)> = datums.into_iter().map(|datum| (datum, 1)).collect();
    updates.extend(retracted.iter().flat_map(|input| [2, -1, -1].map(|weight| (input.value.as_datum(), weight))));
    updates.shuffle(&mut oracle.random);
    updates.into_iter().for_each(|(datum, weight)| accumulator.update(datum, weight));
    Outcome::from_result(accumulator.finish(&arena), &call.data_type)
}

#[test]
fn match_aggregates() {
    let mut oracle = Oracle::connect();
    for name in "count sum avg min max bool_and bool_or array_agg json_agg jsonb_agg string_agg".split(' ') {
        // `array_agg` of arrays is refused, since its result would have two dimensions.
        for data_type in
            list_types().into_iter().filter(|data_type| name != "array_agg" || data_type.get_element_type().is_none())
        {
            if name == "sum" && data_type == DataType::Real {
                assert!(resolve_aggregate(name, vec![Expr::new_column((), data_type)]).is_err());
                continue;
            }
            // With more than two floats, PostgreSQL's sum depends on their order.
            let is_float = matches!(data_type, DataType::Real | DataType::Double);
            for _ in 0..30 * oracle.scale {
                let input_count = oracle.random.random_range(0..if is_float { 3 } else { 6 });
                let mut inputs: Vec<Operand> =
                    (0..input_count).map(|_| generate_operand(&mut oracle.random, &data_type)).collect();
                if matches!(name, "min" | "max") {
                    // Which of several equal values is the result is unspecified.
                    let mut keys = std::collections::BTreeSet::new();
                    inputs.retain(|input| keys.insert(encode_key([input.value.as_datum()])));
                }
                // PostgreSQL's average also computes a sum of squares, and fails if that overflows.
                inputs.retain(|input| name != "avg" || input.value != Value::new(Datum::Double(1e308)));
                let rows: String = inputs.iter().map(|input| format!(", ({})", input.sql)).collect();
                let source = format!("FROM (VALUES (NULL::{data_type}){rows} OFFSET 1) t (x)");
                let call = if name == "string_agg" { "string_agg(x, ', ')".into() } else { format!("{name}(x)") };
                let actual = compute_aggregate(&mut oracle, name, &inputs, &data_type);
                let expected = oracle.evaluate_expression(&call, &source);
                oracle.compare_results(&format!("{name}({data_type})"), &source, actual, expected);
            }
        }
    }
    oracle.assert_no_differences();
}
