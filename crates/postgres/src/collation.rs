//! Reads the database's collations, and records what the database itself answers for the probe strings.
//!
//! Every process that compiles a query compares its own library with these answers; see [`livejoin_data::Collation`].

use std::collections::BTreeSet;

use livejoin_data::{CollationDefinition, CollationProvider, Collations, ForeignType, Probe, ProbeResult, TextCast};
use serde::Deserialize;

use crate::catalog::CatalogType;
use crate::connection::{Connection, quote_literal};
use crate::error::Result;

// The fixed object ids of the types `name` and `character`.
const NAME_TYPE_ID: u32 = 19;
const CHARACTER_TYPE_ID: u32 = 1042;

/// What the database's text semantics depend on.
#[derive(Clone, Debug, Default)]
pub(crate) struct TextCatalog {
    pub collations: Collations,
    casts: Casts,
}

/// The result of `collation.sql`.
#[derive(Deserialize)]
struct Description {
    encoding: Option<String>,
    default: CatalogCollation,
    named: Vec<CatalogCollation>,
    #[serde(flatten)]
    casts: Casts,
}

#[derive(Clone, Debug, Default, Deserialize)]
struct Casts {
    /// The types whose cast to `text` is a function, and so can differ from their text form.
    text_cast_type_ids: BTreeSet<u32>,
    /// The types with a cast that `to_json` uses.
    non_string_json_type_ids: BTreeSet<u32>,
}

#[derive(Deserialize)]
struct CatalogCollation {
    /// Includes the schema if the collation is not on the search path, or if a query names it so.
    name: String,
    /// Quoted for use in SQL.
    qualified_name: String,
    provider: char,
    is_deterministic: bool,
    /// Otherwise the role cannot name the collation in a probe.
    is_schema_usable: bool,
    collate: Option<String>,
    ctype: Option<String>,
    locale: Option<String>,
    has_rules: bool,
    version: Option<String>,
}

impl TextCatalog {
    /// `query_names` are the names that follow `COLLATE` in the queries.
    pub async fn read(connection: &mut Connection, query_names: &[String]) -> Result<Self> {
        let names = serde_json::to_string(query_names).expect("the names are strings");
        let sql = include_str!("collation.sql").replace("(:names)", &format!("({})", quote_literal(&names)));
        let Description { encoding, default, named, casts } = connection.query_json_on_role_path(&sql).await?;
        let default = default.build_definition(connection, encoding.as_deref()).await?;
        let mut collations = Collations { default, encoding, ..Collations::default() };
        for collation in named.into_iter().filter(|collation| !Collations::is_c_name(&collation.name)) {
            let definition = collation.build_definition(connection, collations.encoding.as_deref()).await?;
            collations.named.insert(collation.name, definition);
        }
        Ok(Self { collations, casts })
    }

    /// Describes `data_type`, which is not supported and is read in its text form.
    pub fn describe_foreign_type(&self, data_type: &CatalogType) -> ForeignType {
        let CatalogType { id, name, is_array, .. } = data_type;
        let text_cast = match *id {
            _ if *is_array => TextCast::Unchanged,
            NAME_TYPE_ID => TextCast::Unchanged,
            CHARACTER_TYPE_ID => TextCast::WithoutTrailingSpaces,
            _ if self.casts.text_cast_type_ids.contains(id) => TextCast::Other,
            _ => TextCast::Unchanged,
        };
        ForeignType {
            name: if *is_array { format!("{name}[]") } else { name.clone() },
            text_cast,
            is_json_string: !is_array && !self.casts.non_string_json_type_ids.contains(id),
        }
    }
}

impl CatalogCollation {
    async fn build_definition(
        &self,
        connection: &mut Connection,
        encoding: Option<&str>,
    ) -> Result<CollationDefinition> {
        let mut definition = CollationDefinition {
            is_nondeterministic: !self.is_deterministic,
            ..CollationDefinition::new(self.select_provider(encoding))
        };
        match definition.provider {
            CollationProvider::Libc { .. } | CollationProvider::Icu { .. } => {
                definition.version.clone_from(&self.version);
                let result = self.run_probe(connection).await?;
                definition.probe_checksum = Some(result.compute_checksum());
                // PostgreSQL reports no version for `C` and `C.UTF-8`. The probe's strings are in the order of their bytes.
                let has_byte_order = self.provider == 'c' && self.version.is_none() && result.order.is_sorted();
                definition.fallback_provider = has_byte_order.then(|| result.build_builtin_provider());
            }
            CollationProvider::Builtin { .. } => {
                let result = ProbeResult { initcap: String::new(), ..self.run_probe(connection).await? };
                definition.provider = result.build_builtin_provider();
                definition.probe_checksum = Some(result.compute_checksum());
            }
            _ => {}
        }
        Ok(definition)
    }

    /// A `Builtin` provider is returned with empty tables.
    fn select_provider(&self, encoding: Option<&str>) -> CollationProvider {
        let provider = match (self.provider, self.locale.as_deref()) {
            _ if !self.is_schema_usable => CollationProvider::Unsupported {
                cause: "its schema is not accessible; run GRANT USAGE ON SCHEMA ... TO ...".to_owned(),
            },
            _ if self.has_rules => CollationProvider::Unsupported { cause: "ICU rules are not supported".to_owned() },
            ('c', _) => CollationProvider::from_libc_locales(
                self.collate.clone().unwrap_or_default(),
                self.ctype.clone().unwrap_or_default(),
            ),
            ('i', Some(locale)) => CollationProvider::Icu { locale: locale.to_owned() },
            ('b', Some("C")) => CollationProvider::C,
            ('b', Some("C.UTF-8")) => {
                CollationProvider::Builtin { lowercase_pairs: String::new(), uppercase_pairs: String::new() }
            }
            ('b', Some(locale @ "PG_UNICODE_FAST")) => CollationProvider::BytesOnly {
                cause: format!("the case mapping of {locale} is not supported; add COLLATE \"pg_c_utf8\""),
            },
            (provider, locale) => CollationProvider::Unsupported {
                cause: format!("provider {provider} with locale \"{}\" is not supported", locale.unwrap_or_default()),
            },
        };
        match encoding {
            Some(encoding) if provider != CollationProvider::C => CollationProvider::Unsupported {
                cause: format!("the database's encoding is {encoding}; convert the database to UTF8"),
            },
            _ => provider,
        }
    }

    async fn run_probe(&self, connection: &mut Connection) -> Result<ProbeResult> {
        let Probe { order_texts, case_text } = Probe::get();
        let order_texts = quote_literal(&serde_json::to_string(order_texts).expect("the probe has only strings"));
        let (case_text, collation) = (quote_literal(case_text), &self.qualified_name);
        let sql = format!(
            "SELECT json_build_object(
                'order', ARRAY(
                    SELECT number - 1 FROM json_array_elements_text({order_texts}) WITH ORDINALITY probe (text, number)
                    ORDER BY text COLLATE {collation}, text COLLATE pg_catalog.\"C\"),
                'lower', lower(text), 'upper', upper(text), 'initcap', initcap(text))
            FROM (SELECT {case_text}::text COLLATE {collation} AS text) probe"
        );
        connection.query_json(&sql).await
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::Collation;
    use livejoin_test_postgres::TestPostgres;

    use super::*;

    #[test]
    fn accept_another_glibc_only_for_a_byte_order() {
        let server = TestPostgres::start_with_collation("en_US.utf8", &[]);
        let read_catalog = async {
            let mut connection = Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
            Ok(TextCatalog::read(&mut connection, &["C.utf8".to_owned()]).await?)
        };
        let Collations { default, named, .. } = livejoin_runtime::block_on_local(read_catalog).unwrap().collations;
        let other_version = CollationDefinition { version: Some("2.29".to_owned()), ..default };
        assert!(Collation::load(&other_version).get_problem().is_some_and(|it| it.contains("needs glibc 2.29")));
        let other_case_tables = CollationDefinition { probe_checksum: Some(0), ..named["C.utf8"].clone() };
        assert_eq!(Collation::load(&other_case_tables).get_problem(), None);
    }
}
