# A crashed node did not fall back after its file's nodes were reordered

- **Found by** a model, area: operator (`reordered_file_defeats_fallback`).
- **Symptom.** The node never rejoined. With one `data_directory` on all machines, it fell back as another node.
- **Cause.** The node's index in the edited file was used for the saved copy too.
- **Fix.** `FallbackConfig` keeps the name, and derives the index from the configuration in use.
- **Test.** `test_a_crashed_node_falls_back_after_the_nodes_were_reordered`.
- **Cost.** None.
