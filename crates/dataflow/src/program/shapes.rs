//! The programs of a query that declares filters or orders: one for each shape that a view has.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::Schema;
use livejoin_sql::{Query, Shapes};
use rustc_hash::FxHashMap;

use super::{InputKind, Program, SharedOrders, compile_program};
use crate::arrangement::Layout;
use crate::hash::KeyedHasher;
use crate::inputs::merge_layouts;
use crate::{Limits, ViewError};

/// At twice this number of programs, those without a view are dropped.
const CACHED_PROGRAM_COUNT_MIN: usize = 128;

pub(crate) struct ShapePrograms {
    /// What the prototypes need. No shape gets more, so its plan does not depend on other queries or views.
    pub layouts: FxHashMap<InputKind, Arc<Layout>>,
    shapes: Arc<Shapes>,
    compile_plan: Box<dyn Fn(livejoin_sql::Plan) -> Program>,
    cache: RefCell<ProgramCache>,
}

#[derive(Default)]
struct ProgramCache {
    programs: FxHashMap<Box<str>, Result<Rc<Program>, ViewError>>,
    /// The size of `programs` after the last eviction.
    retained_count: usize,
}

impl ShapePrograms {
    /// Returns `None` unless `query` has shapes.
    pub fn new(query: &Query, schema: &Schema, limits: Limits, hasher: KeyedHasher) -> Option<Self> {
        let shapes = query.shapes.clone()?;
        let (base, schema, shared_orders) =
            (query.clone(), schema.clone(), SharedOrders::from_plans(query.list_plans()));
        let compile_plan =
            move |plan| compile_program(&base.replace_plan(plan), &schema, &shared_orders, limits, hasher);
        let prototypes = Vec::from_iter(query.list_plans().cloned().map(&compile_plan));
        Some(Self {
            layouts: merge_layouts(prototypes.iter()),
            shapes,
            compile_plan: Box::new(compile_plan),
            cache: RefCell::default(),
        })
    }

    fn is_served(&self, program: &Program) -> bool {
        program.inputs.iter().all(|input| self.layouts.get(&input.kind).is_some_and(|it| it.contains(&input.layout)))
    }

    fn compile_shape(&self, shape_text: &str, base: &Program) -> Result<Rc<Program>, ViewError> {
        let mut cause = "no deployed index serves them".to_owned();
        for candidate in self.shapes.list_candidates(shape_text) {
            match candidate.map(&self.compile_plan) {
                Ok(program) if self.is_served(&program) => {
                    return Ok(Rc::new(Program { processed_row_count: base.processed_row_count.clone(), ..program }));
                }
                Ok(_) => {}
                Err(message) => cause = message,
            }
        }
        Err(ViewError::UnsupportedShape { cause: cause.into() })
    }
}

impl Program {
    /// Returns whether `select_shape` would return without planning.
    pub fn is_shape_planned(&self, parameters: &[u8]) -> bool {
        let is_cached =
            |it: &ShapePrograms| it.cache.borrow().programs.contains_key(it.shapes.get_shape_text(parameters));
        self.shapes.as_ref().is_none_or(is_cached)
    }

    /// Returns the program of the view with the encoded `parameters`.
    pub fn select_shape(self: &Rc<Self>, parameters: &[u8]) -> Result<Rc<Self>, ViewError> {
        let Some(shapes) = &self.shapes else { return Ok(self.clone()) };
        let (shape_text, mut cache) = (shapes.shapes.get_shape_text(parameters), shapes.cache.borrow_mut());
        if let Some(program) = cache.programs.get(shape_text) {
            return program.clone();
        }
        if cache.programs.len() >= 2 * cache.retained_count.max(CACHED_PROGRAM_COUNT_MIN) {
            cache.programs.retain(|_, program| program.as_ref().is_ok_and(|it| Rc::strong_count(it) > 1));
            cache.retained_count = cache.programs.len();
        }
        cache.programs.entry(shape_text.into()).or_insert(shapes.compile_shape(shape_text, self)).clone()
    }
}
