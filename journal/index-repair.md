# Repairing the payment index without deleting it

On a node that prunes, the index can be the only record of old payments. `1e56fed8` deleted all of it after a changed setting, one failed read or one lost file.
It had also accepted forged records from peers, so its fetched accounts had to be verified again.

The index has *entries*, which are facts about final blocks, and *claims* that an account's entries are complete. Only a wrong claim gives a wrong answer.
The outcome chain can verify an account from the index's own tables, so every doubt can withdraw claims and keep the entries.

| Doubt | What is withdrawn | What restores it |
|---|---|---|
| The node starts to prune | The heights that have only pointers | Their blocks, also from the default archive |
| A manifest of `1e56fed8` | The fetched batches of each account | The next look-up |
| A read fails twice at one offset with EIO or a wrong checksum | The table's heights | Its blocks, its intact pages, or the file once it reads again |
| The manifest is damaged | Nothing | Its copy. If both are lost, the files move to `discarded/` |

Options that were rejected on paper:

- **Readers skip damaged pages.** The chain covers only the records. An account whose records are intact would pass with a lost entry for an id, and answer `not_found`.
  So the accounts on a damaged page keep only their records, and the other entries are derived again.
- **Salvage while the index opens.** Look-ups of all accounts would wait for the copy of the largest table.
- **Rewrite all tables at the upgrade** to remove forged records. Ranking an outline below any other value needs no scan.
- **A separate index for references**, so that look-ups by id never wait for normalization. `pay` needs both, so it would have remained blocked.

A first version wrote the manifest as soon as a damaged table was replaced. That write raced with a test that deletes the directory, and now happens with the next flush.

Limits: a damaged directory of a table loses the whole table until the file is restored. An account on a damaged page also loses the count of its plain transactions there, unless blocks supply them.
