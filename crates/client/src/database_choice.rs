//! Decides which database a list of addresses stands for. One of them may lead to another database,
//! and be the only one that answers. `choose_database` in the Python client has the same rules.

/// What a node reports about its database in `INFO`.
#[derive(Clone, Copy, Debug)]
pub struct NodeIdentity<'a> {
    /// Empty if the node has no database yet.
    pub database_id: &'a str,
    /// Empty if the node runs without `--cluster-name`.
    pub cluster_name: &'a str,
}

/// Returns the id of the database that most listed nodes with `cluster_name` have, or without a name,
/// that a majority of the listed nodes has. `answers` has one entry per listed node.
///
/// The error says what is missing.
pub fn choose_database<'a>(
    answers: &[Option<NodeIdentity<'a>>],
    cluster_name: Option<&str>,
) -> Result<&'a str, String> {
    let members = answers
        .iter()
        .flatten()
        .filter(|node| !node.database_id.is_empty());
    let candidates =
        (members.clone()).filter(|node| cluster_name.is_none_or(|name| name == node.cluster_name));
    let ids = Vec::from_iter(candidates.map(|node| node.database_id));
    let count_nodes = |id: &str| ids.iter().filter(|other| **other == id).count();
    let Some(&best) = ids.iter().max_by_key(|id| count_nodes(id)) else {
        return Err(match cluster_name {
            Some(name) => {
                format!("no listed node has reported the cluster name {name:?} and a database")
            }
            None => "no listed node has a database yet".to_owned(),
        });
    };
    let best_count = count_nodes(best);
    if let Some(other) = ids
        .iter()
        .find(|id| **id != best && count_nodes(id) == best_count)
    {
        return Err(format!(
            "the listed nodes hold different databases, {other} and {best}"
        ));
    }
    // A node that waits for its first seed belongs to no database.
    let node_count = members.count() + answers.iter().filter(|answer| answer.is_none()).count();
    if cluster_name.is_none() && 2 * best_count <= node_count {
        return Err(format!(
            "only {best_count} of {node_count} listed nodes have reported database {best}; without a \
             cluster name to check, a majority must"
        ));
    }
    Ok(best)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word of `nodes` is `DATABASE/NAME`, or `-` for a node without an answer.
    fn choose<'a>(nodes: &'a str, cluster_name: Option<&str>) -> Option<&'a str> {
        let answers = nodes.split(' ').map(|node| {
            let (database_id, cluster_name) = node.split_once('/')?;
            Some(NodeIdentity {
                database_id,
                cluster_name,
            })
        });
        choose_database(&Vec::from_iter(answers), cluster_name).ok()
    }

    #[test]
    fn without_a_name_a_majority_of_the_nodes_that_can_have_a_database_decides() {
        for nodes in ["a/", "a/ a/ -", "b/ a/ a/", "a/ /", "b/ a/ / a/"] {
            assert_eq!(choose(nodes, None), Some("a"), "{nodes}");
        }
        for nodes in [
            "-",
            "/",
            "a/ -",
            "a/x - -",
            "a/ b/",
            "a/ / -",
            "a/ a/ b/ c/",
        ] {
            assert_eq!(choose(nodes, None), None, "{nodes}");
        }
    }

    #[test]
    fn one_node_with_the_name_decides() {
        for nodes in ["a/x - -", "b/ b/y a/x", "a/x a/x b/x"] {
            assert_eq!(choose(nodes, Some("x")), Some("a"), "{nodes}");
        }
        for nodes in ["a/ a/ a/y", "/x a/", "a/x b/x"] {
            assert_eq!(choose(nodes, Some("x")), None, "{nodes}");
        }
    }
}
