//! Lists the fields and variant indexes of serde types, which determine their postcard encoding.

use serde_reflection::{ContainerFormat, Format, Named, Tracer, TracerConfig, VariantFormat};

pub fn create_tracer() -> Tracer {
    Tracer::new(TracerConfig::default())
}

/// Returns the layout of the given types, and of all that they contain. Each contained enum must be listed too.
#[macro_export]
macro_rules! trace_layouts {
    ($($type:ty),* $(,)?) => {{
        let mut tracer = $crate::create_tracer();
        $(tracer.trace_simple_type::<$type>().unwrap();)*
        $crate::list_layout_lines(tracer)
    }};
}

/// Returns one line per struct and per enum variant.
pub fn list_layout_lines(tracer: Tracer) -> Vec<String> {
    let mut lines = Vec::new();
    for (name, container) in tracer.registry().expect("every enum is an argument of trace_layouts!") {
        match container {
            ContainerFormat::UnitStruct => lines.push(name),
            ContainerFormat::NewTypeStruct(field) => lines.push(name + &format_tuple(&[*field])),
            ContainerFormat::TupleStruct(fields) => lines.push(name + &format_tuple(&fields)),
            ContainerFormat::Struct(fields) => lines.push(name + &format_fields(&fields)),
            ContainerFormat::Enum(variants) => {
                for (index, variant) in variants {
                    lines.push(format!("{name} {index} {}{}", variant.name, format_variant(variant.value)));
                }
            }
        }
    }
    lines
}

fn format_variant(variant: VariantFormat) -> String {
    match variant {
        VariantFormat::Unit => String::new(),
        VariantFormat::NewType(field) => format_tuple(&[*field]),
        VariantFormat::Tuple(fields) => format_tuple(&fields),
        VariantFormat::Struct(fields) => format_fields(&fields),
        VariantFormat::Variable(_) => unreachable!("a registry has no unknown format"),
    }
}

/// Omits the fields without bytes, such as those of a later version.
fn format_fields(fields: &[Named<Format>]) -> String {
    let fields = fields.iter().filter(|field| field.value != Format::Unit);
    let fields = Vec::from_iter(fields.map(|field| format!("{}: {}", field.name, format_type(&field.value))));
    format!(" {{ {} }}", fields.join(", "))
}

fn format_tuple(fields: &[Format]) -> String {
    format!("({})", Vec::from_iter(fields.iter().map(format_type)).join(", "))
}

fn format_type(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(content) => format!("Option<{}>", format_type(content)),
        Format::Seq(element) => format!("[{}]", format_type(element)),
        Format::Map { key, value } => format!("Map<{}, {}>", format_type(key), format_type(value)),
        Format::Tuple(fields) => format_tuple(fields),
        Format::TupleArray { content, size } => format!("[{}; {size}]", format_type(content)),
        primitive => format!("{primitive:?}").to_lowercase(),
    }
}
