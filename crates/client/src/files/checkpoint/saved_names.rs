//! Decides whether tensors have the names of a live model of transformers, or those under which it saves them.

use serde_json::Value;

/// The output of scripts/list-saved-names, which describes the format.
const TABLE: &str = include_str!("saved_names.txt");
/// Old files of any architecture can have these, and a model saves the names that it was loaded from.
const LEGACY_PARTS: [&str; 2] = ["LayerNorm.gamma", "LayerNorm.beta"];

#[derive(Debug, PartialEq)]
pub(super) enum NameDefect<'a> {
    /// A file has this name, and the state dict does not.
    Saved(&'a str),
    /// The table does not decide the names of this `model_type`.
    Unknown(String),
}

/// A submodel of an architecture.
struct Submodel {
    /// Its key in the configuration.
    key: &'static str,
    default_type: &'static str,
    /// Its attributes, in the different classes of the architecture.
    paths: Vec<&'static str>,
}

impl Submodel {
    /// Returns `name` relative to this submodel, if it is one of its tensors.
    fn scope_name<'a>(&self, &(name, own_name): &ScopedName<'a>) -> Option<ScopedName<'a>> {
        let scoped_names = self.paths.iter().filter_map(|path| own_name.strip_prefix(path)?.strip_prefix('.'));
        Some((name, scoped_names.min_by_key(|scoped_name| scoped_name.len())?))
    }
}

struct Architecture {
    /// Runs of components that its saved names have and its live names do not. The component `^` precedes each name.
    saved_parts: Vec<&'static str>,
    submodels: Vec<Submodel>,
}

impl Architecture {
    fn find(model_type: &str) -> Option<Self> {
        let mut fields = TABLE
            .lines()
            .map(|line| line.split(' '))
            .find_map(|mut fields| (fields.next() == Some(model_type)).then_some(fields))?;
        let mut architecture = Self { saved_parts: Vec::new(), submodels: Vec::new() };
        for field in &mut fields {
            match field.split(':').collect::<Vec<_>>()[..] {
                [key, default_type, ref paths @ ..] => {
                    architecture.submodels.push(Submodel { key, default_type, paths: paths.into() })
                }
                _ => architecture.saved_parts.push(field),
            }
        }
        Some(architecture)
    }
}

/// Returns the major and the minor number.
pub(super) fn parse_version(text: &str) -> Option<(u32, u32)> {
    let mut numbers = text.split('.').map(|number| number.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

/// Returns the release of transformers that the table describes.
pub(super) fn get_table_version() -> (u32, u32) {
    let last_word = TABLE.lines().next().and_then(|line| line.rsplit(' ').next());
    last_word.and_then(parse_version).expect("the first line ends with the version")
}

/// Fails unless `names` are known to be live names of the model with `config`. transformers converts nothing in a model
/// that `has_own_code`, but it does in that model's submodels.
pub(super) fn check_live_names<'a>(
    config: &Value,
    names: &[&'a str],
    has_own_code: bool,
) -> Result<(), NameDefect<'a>> {
    let Some(model_type) = config["model_type"].as_str() else { return Ok(()) };
    if has_own_code {
        let is_library_type = |child: &&Value| child["model_type"].as_str().and_then(Architecture::find).is_some();
        let renamed = iterate_children(config).map(|(_, child)| child).filter(is_library_type).any(is_renamed);
        return if renamed { Err(NameDefect::Unknown(model_type.into())) } else { Ok(()) };
    }
    let names: Vec<_> = names.iter().map(|&name| (name, name)).collect();
    find_name(names.iter(), &LEGACY_PARTS)?;
    check_model(config, &names, false)
}

/// A tensor's name, and the same relative to a submodel.
type ScopedName<'a> = (&'a str, &'a str);

fn find_name<'a: 'b, 'b>(
    mut names: impl Iterator<Item = &'b ScopedName<'a>>,
    saved_parts: &[&str],
) -> Result<(), NameDefect<'a>> {
    let parts: Vec<_> = saved_parts.iter().map(|part| format!(".{part}.")).collect();
    let is_saved = |(_, own_name): &&ScopedName| {
        let own_name = format!(".^.{own_name}.");
        parts.iter().any(|part| own_name.contains(part))
    };
    names.find(is_saved).map_or(Ok(()), |(name, _)| Err(NameDefect::Saved(name)))
}

/// The configuration of a part that is no model of its own has an empty type.
fn iterate_children(config: &Value) -> impl Iterator<Item = (&String, &Value)> {
    let has_type = |(_, child): &(_, &Value)| child["model_type"].as_str().is_some_and(|name| !name.is_empty());
    config.as_object().into_iter().flatten().filter(has_type)
}

/// Returns whether transformers may rename a tensor of the model with `config`.
fn is_renamed(config: &Value) -> bool {
    let Some(architecture) = config["model_type"].as_str().and_then(Architecture::find) else { return true };
    !architecture.saved_parts.is_empty() || iterate_children(config).any(|(_, child)| is_renamed(child))
}

/// The saved parts of the enclosing model already cover a submodel that `is_default`.
fn check_model<'a>(config: &Value, names: &[ScopedName<'a>], is_default: bool) -> Result<(), NameDefect<'a>> {
    let model_type = config["model_type"].as_str().unwrap_or_default();
    let unknown = || Err(NameDefect::Unknown(model_type.into()));
    let Some(architecture) = Architecture::find(model_type) else { return if is_default { Ok(()) } else { unknown() } };
    if !is_default {
        // The saved parts of a default submodel can be live parts of the one that replaces it.
        let is_replaced = |submodel: &&Submodel| {
            config[submodel.key]["model_type"].as_str().is_some_and(|actual| actual != submodel.default_type)
                && Architecture::find(submodel.default_type).is_some_and(|default| !default.saved_parts.is_empty())
        };
        let replaced: Vec<_> = architecture.submodels.iter().filter(is_replaced).collect();
        let is_own = |name: &&ScopedName| replaced.iter().all(|submodel| submodel.scope_name(name).is_none());
        find_name(names.iter().filter(is_own), &architecture.saved_parts)?;
    }
    let mut outcome = Ok(());
    for (key, child) in iterate_children(config) {
        let submodel = architecture.submodels.iter().find(|submodel| submodel.key == key);
        let is_default = submodel.is_some_and(|submodel| child["model_type"] == submodel.default_type);
        let has_path = submodel.is_some_and(|submodel| !submodel.paths.is_empty());
        let child_names: Vec<_> = names.iter().filter_map(|name| submodel?.scope_name(name)).collect();
        // No name has the attribute of the submodel if that is renamed too, or if the class is not the library's.
        let is_misplaced =
            !is_default && child_names.is_empty() && (is_renamed(child) || has_path && is_renamed(config));
        match check_model(child, &child_names, is_default) {
            saved @ Err(NameDefect::Saved(_)) => return saved,
            Ok(()) if is_misplaced => outcome = unknown(),
            child_outcome => outcome = outcome.and(child_outcome),
        }
    }
    outcome
}
