//! Queries whose filter and order a client builds from declared fields.
//!
//! The *shape* of a request is its filter and order without their values. It travels in the parameter row, after the query's
//! own parameters and before those values, so that only the dataflow knows that a query has several plans.
//!
//! A deploy plans a fixed set of *prototypes*, and stores their columns, indexes and routings. An engine plans a shape at its
//! first use, and takes the first of a few candidate plans that needs nothing more. So no client can add an index.

mod declarations;
mod shape;

use std::collections::BTreeSet;
use std::sync::Arc;

use livejoin_data::{DataType, Datum, Row, Schema, append_datum};
use serde_json::value::RawValue;

pub(crate) use self::declarations::{Field, Template, VALUE_PARAMETER_PREFIX};
use self::shape::{Condition, Operation, Shape};
use crate::binder::{BoundStatement, bind_with_parameters};
use crate::error::{Result, SqlError};
use crate::optimizer::PartitionChoice;
use crate::plan::{Node, Operator, Plan, Scalar, Scan, VariableInfo};
use crate::query::{JsonObject, ParameterError, Query, plan_statement};
use crate::routing::assign_routings;
use crate::type_name::UserTypes;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FilterField {
    pub name: String,
    /// The type of `:value`, or of the values that the field is compared with.
    pub data_type: DataType,
    pub is_predicate: bool,
}

#[derive(Debug)]
pub struct Shapes {
    pub filter_fields: Vec<FilterField>,
    pub prototypes: Vec<Plan>,
    template: Template,
    schema: Arc<Schema>,
    user_types: UserTypes,
    /// The parameters of every shape. The last one is the shape.
    parameters: Vec<VariableInfo>,
    /// That of the empty shape. A gateway routes all shapes by it.
    partition_value: Option<Scalar>,
}

impl PartialEq for Shapes {
    fn eq(&self, other: &Self) -> bool {
        self.filter_fields == other.filter_fields && self.prototypes == other.prototypes
    }
}

/// How a plan finds its rows.
#[derive(Clone, Copy)]
struct Access {
    /// The conjunct that may select rows by an index.
    driver_index: Option<usize>,
    /// Whether it reads an index in the result's order, instead of sorting.
    is_paged: bool,
}

const PAGED_SCAN: Access = Access { driver_index: None, is_paged: true };
const SORTED_SCAN: Access = Access { driver_index: None, is_paged: false };

impl FilterField {
    /// Returns `None` if the field gets no index. A lower rank usually selects fewer rows.
    fn get_driver_rank(&self) -> Option<u8> {
        match self.data_type {
            DataType::Boolean | DataType::Enum(_) | DataType::SmallInt => Some(CATEGORY_RANK),
            _ if self.is_predicate => Some(0),
            DataType::BigInt | DataType::Uuid => Some(1),
            DataType::Integer | DataType::Text | DataType::Varchar(_) => Some(2),
            _ => None,
        }
    }
}

/// The rank of a field with few values, whose rows are too many to sort.
const CATEGORY_RANK: u8 = 3;

impl Shapes {
    /// `statement` is the bound complete shape of `template`. Returns the shapes, and the bound empty shape.
    pub(crate) fn new(
        schema: &Arc<Schema>,
        user_types: &UserTypes,
        template: &Template,
        statement: &BoundStatement,
    ) -> Result<(Self, BoundStatement)> {
        let all_parameters = &statement.variables.infos[..statement.variables.parameter_count];
        let (parameters, values) = all_parameters.split_at(all_parameters.len() - template.filters.len());
        let shape_parameter = VariableInfo { name: ":shape text".to_owned(), data_type: DataType::Text };
        let filter_fields = template.filters.iter().zip(values).map(|(field, value)| FilterField {
            name: field.name.clone(),
            data_type: value.data_type.strip_modifiers(),
            is_predicate: field.is_predicate(),
        });
        let mut shapes = Self {
            filter_fields: filter_fields.collect(),
            prototypes: Vec::new(),
            template: template.clone(),
            schema: schema.clone(),
            user_types: user_types.clone(),
            parameters: [parameters, &[shape_parameter]].concat(),
            partition_value: None,
        };
        shapes.partition_value = plan_statement(schema, shapes.bind_empty_shape()?, PartitionChoice::Best)?.1;
        shapes.prototypes = shapes.plan_prototypes()?;
        let statement = shapes.bind_empty_shape()?;
        Ok((shapes, statement))
    }

    pub fn list_order_fields(&self) -> impl Iterator<Item = &str> + Clone {
        self.template.orders.iter().map(|field| field.name.as_str())
    }

    /// Returns the names of the parameters that a client builds.
    pub fn list_parameter_names(&self) -> impl Iterator<Item = &'static str> + Clone + use<> {
        let names = [("filter", self.filter_fields.len()), ("order", self.template.orders.len())];
        names.into_iter().filter(|(_, field_count)| *field_count > 0).map(|(name, _)| name)
    }

    pub(crate) fn bind_empty_shape(&self) -> Result<BoundStatement> {
        self.bind_shape(&Shape::default(), None)
    }

    /// Binds the empty shape, and the shape of each single field. No field restricts the tables of another.
    pub(crate) fn bind_smallest_shapes(&self) -> Result<Vec<BoundStatement>> {
        let Shape { conjuncts, order } = self.template.build_complete_shape();
        let filters = conjuncts.into_iter().map(|conjunct| Shape { conjuncts: vec![conjunct], order: Vec::new() });
        let orders = order.into_iter().map(|key| Shape { conjuncts: Vec::new(), order: vec![key] });
        [Shape::default()].into_iter().chain(filters).chain(orders).map(|it| self.bind_shape(&it, None)).collect()
    }

    fn list_values(&self, shape: &Shape) -> Vec<(&FilterField, DataType)> {
        let mut tests = Vec::new();
        shape.conjuncts.iter().for_each(|conjunct| conjunct.collect_tests(&mut tests));
        let fields = tests.into_iter().map(|(field, operation)| (&self.filter_fields[field], operation));
        fields
            .map(|(field, it)| (field, it.get_value_type(&field.data_type).expect("parse_filter has checked it")))
            .collect()
    }

    fn bind_shape(&self, shape: &Shape, driver_index: Option<usize>) -> Result<BoundStatement> {
        let values = self.list_values(shape).into_iter().enumerate();
        let values = values.map(|(index, (_, data_type))| VariableInfo {
            name: format!("{VALUE_PARAMETER_PREFIX}{index}"),
            data_type,
        });
        let parameters = self.parameters.iter().cloned().chain(values).collect();
        bind_with_parameters(
            &self.schema,
            &self.user_types,
            &self.template.build_tokens(shape, driver_index),
            parameters,
        )
    }

    fn plan_shape(&self, shape: &Shape, access: Access) -> Result<Plan> {
        let choice = PartitionChoice::Fixed(self.partition_value.as_ref());
        let (mut plan, _) = plan_statement(&self.schema, self.bind_shape(shape, access.driver_index)?, choice)?;
        if access.driver_index.is_some() && plan.list_scans().into_iter().any(is_whole_scan) {
            let (reference, _) = plan_statement(&self.schema, self.bind_shape(shape, None)?, choice)?;
            copy_routes(&mut plan.root, &reference.list_scans());
            assign_routings(&mut plan.root, &self.schema);
        }
        Ok(Plan { is_order_indexed: access.is_paged, ..plan })
    }

    /// The last candidate of every shape. No index of it depends on the shape's order.
    fn plan_unpaged_shape(&self, shape: &Shape) -> Result<Plan> {
        Ok(Plan { are_implied_orders_indexed: false, ..self.plan_shape(shape, SORTED_SCAN)? })
    }

    fn plan_prototypes(&self) -> Result<Vec<Plan>> {
        let all_filters = Shape { order: Vec::new(), ..self.template.build_complete_shape() };
        let mut plans = vec![self.plan_shape(&all_filters, PAGED_SCAN)?, self.plan_shape(&all_filters, SORTED_SCAN)?];
        let complete_shape = self.template.build_complete_shape();
        let sorted_plans =
            [self.plan_shape(&complete_shape, SORTED_SCAN)?, self.plan_shape(&Shape::default(), SORTED_SCAN)?];
        // A limit that has moved into a union or a join needs an index for each combination of order fields.
        let [complete_orders, default_orders] = sorted_plans.each_ref().map(|plan| list_index_orders(&plan.root, plan));
        let needs_unpaged_plans = complete_orders != default_orders;
        plans.extend(sorted_plans);
        for key in (0..self.template.orders.len()).flat_map(|field| [(field, false), (field, true)]) {
            plans.push(self.plan_shape(&Shape { conjuncts: Vec::new(), order: vec![key] }, PAGED_SCAN)?);
        }
        for (index, _) in self.filter_fields.iter().enumerate().filter(|(_, field)| field.get_driver_rank().is_some()) {
            let shape = Shape { conjuncts: vec![Condition::Test(index, Operation::Eq)], order: Vec::new() };
            let plan = |is_paged| self.plan_shape(&shape, Access { driver_index: Some(0), is_paged });
            // A driver must not make the engines hold a further table in full.
            let is_contained = |plan: &Plan| {
                let known_scans = Vec::from_iter(plans.iter().flat_map(Plan::list_scans));
                let mut whole_scans = plan.list_scans().into_iter().filter(|scan| is_whole_scan(scan));
                whole_scans.all(|scan| {
                    known_scans.iter().copied().filter(|scan| is_whole_scan(scan)).any(|it| it.table == scan.table)
                })
            };
            plans.extend(Vec::from_iter([true, false].into_iter().flat_map(plan).filter(is_contained)));
        }
        if needs_unpaged_plans {
            plans.extend([self.plan_unpaged_shape(&complete_shape)?, self.plan_unpaged_shape(&Shape::default())?]);
        }
        Ok(plans)
    }

    /// Returns the ways to read the rows of `shape`, the best first. No statistics are used, so all engines agree.
    fn list_accesses(&self, shape: &Shape) -> Vec<Access> {
        let rank_conjunct = |(index, conjunct): (usize, &Condition)| match conjunct {
            Condition::Test(field, Operation::Eq | Operation::In) => {
                Some((self.filter_fields[*field].get_driver_rank()?, index))
            }
            _ => None,
        };
        let Some((rank, index)) = shape.conjuncts.iter().enumerate().filter_map(rank_conjunct).min() else {
            return vec![PAGED_SCAN, SORTED_SCAN];
        };
        let [paged, sorted] = [true, false].map(|is_paged| Access { driver_index: Some(index), is_paged });
        match rank {
            CATEGORY_RANK => vec![paged, PAGED_SCAN, sorted, SORTED_SCAN],
            _ => vec![paged, sorted, PAGED_SCAN, SORTED_SCAN],
        }
    }

    /// Returns the shape of the encoded `parameters` of a view.
    pub fn get_shape_text<'p>(&self, parameters: &'p [u8]) -> &'p str {
        Row::new(parameters).get(self.parameters.len() - 1).as_str().expect("append_shape has written a text")
    }

    /// Returns the candidate plans of a shape, the best first. Each is planned when it is requested.
    pub fn list_candidates(&self, shape_text: &str) -> impl Iterator<Item = Result<Plan, String>> {
        let shape: Shape = serde_json::from_str(shape_text).expect("append_shape has written JSON");
        self.list_accesses(&shape).into_iter().map(Some).chain([None]).map(move |access| {
            let plan = access.map_or_else(|| self.plan_unpaged_shape(&shape), |access| self.plan_shape(&shape, access));
            plan.map_err(|error: SqlError| error.message)
        })
    }

    /// Appends the shape of the `filter` and `order` of `params` to the parameter `row` of `query`, and then their values.
    pub(crate) fn append_shape(
        &self,
        query: &Query,
        params: &JsonObject,
        row: &mut Vec<u8>,
    ) -> Result<(), ParameterError> {
        let names = BTreeSet::from_iter(self.list_parameter_names());
        let get_json = |name| {
            params.get(name).map(Box::as_ref).filter(|it: &&RawValue| names.contains(name) && it.get() != "null")
        };
        let attach_name = |name| move |cause| ParameterError::InvalidShape { name, cause };
        let filter =
            get_json("filter").map(|json| self.parse_filter(json)).transpose().map_err(attach_name("filter"))?;
        let order = get_json("order").map(|json| self.parse_order(json)).transpose().map_err(attach_name("order"))?;
        let (conjuncts, values) = filter.unwrap_or_default();
        let shape = Shape { conjuncts, order: order.unwrap_or_default() };
        append_datum(row, Datum::from(serde_json::to_string(&shape).expect("a shape has no map").as_str()));
        let mut values = self.list_values(&shape).into_iter().zip(values);
        values.try_for_each(|((field, data_type), json)| {
            query.append_value(row, &format!("filter.{}", field.name), &data_type, json)
        })
    }
}

/// Returns the alias of each paged scan below `node`, with the names of the variables in its order.
fn list_index_orders<'a>(node: &'a Node, plan: &'a Plan) -> Vec<(&'a str, Vec<&'a str>)> {
    let own_orders = node.list_paged_scans(plan).into_iter().map(|paged_scan| {
        let names = paged_scan.order.iter().map(|(_, key)| plan.variables[key.column.get_index()].name.as_str());
        (paged_scan.scan.alias.as_str(), names.collect())
    });
    own_orders.chain(node.list_inputs().into_iter().flat_map(|input| list_index_orders(input, plan))).collect()
}

fn is_whole_scan(scan: &Scan) -> bool {
    !scan.is_confined && scan.route.is_none()
}

/// Gives the scans below `node` the routes of `reference_scans`, which are those of another plan of the same statement.
///
/// A route is proven from left to right, so a driver has none. But the rows that can affect a result do not depend on the
/// join order. An alias identifies a scan only if all reference scans with it agree.
fn copy_routes(node: &mut Node, reference_scans: &[&Scan]) {
    if let Operator::Scan(scan) = &mut node.operator
        && is_whole_scan(scan)
    {
        let mut routes = reference_scans
            .iter()
            .filter(|it| it.alias == scan.alias && it.get_source_table() == scan.table)
            .map(|it| &it.route);
        scan.route = routes.next().filter(|first| routes.all(|other| other == *first)).cloned().flatten();
    }
    node.list_inputs_mut().into_iter().for_each(|input| copy_routes(input, reference_scans));
}

impl Query {
    /// Returns the plan, and the prototypes of the query's shapes. Together they have every scan that a view can run.
    pub fn list_plans(&self) -> impl Iterator<Item = &Plan> {
        [&self.plan].into_iter().chain(self.shapes.iter().flat_map(|shapes| &shapes.prototypes))
    }

    pub fn list_scans(&self) -> impl Iterator<Item = &Scan> {
        self.list_plans().flat_map(Plan::list_scans)
    }

    pub fn reads_clock(&self) -> bool {
        self.list_plans().any(Plan::reads_clock)
    }

    /// Returns this query with the plan of one shape.
    pub fn replace_plan(&self, plan: Plan) -> Self {
        let mut query = self.clone();
        (query.plan, query.shapes) = (plan, None);
        query
    }
}
