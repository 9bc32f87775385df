//! The signatures on recent statements, and what each peer is known to hold of them.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Signature, SignerIndex, Statement};

use crate::{context::Slot, gossip::item_cache::RETENTION, wire::bitmap::Bitmap};

/// The limit on the tables with a verified signature.
const MAX_VERIFIED_TABLES: usize = 1024;
/// The limit on the other tables that one peer has created.
const MAX_UNVERIFIED_TABLES: usize = 64;
const UNVERIFIED_RETENTION: Duration = Duration::from_secs(5);

/// Counts the tables that were created before.
pub type TableId = u64;

#[derive(Clone, Default)]
pub struct PeerView {
    /// The signatures that the peer has sent or announced, or was sent.
    pub held: Bitmap,
    /// The signatures that the peer was sent.
    pub served: Bitmap,
}

pub struct Table {
    pub id: TableId,
    pub statement: Statement,
    pub creation_time: Duration,
    /// The first verified signature of each signer.
    pub signatures: HashMap<SignerIndex, Signature>,
    /// The signers of which some signature has arrived, verified or not.
    pub received: Bitmap,
    /// By slot.
    views: Vec<PeerView>,
    /// The peer that first named the statement, until a signature on it is verified.
    creator: Option<Slot>,
}

impl Table {
    pub fn get_view(&self, slot: Slot) -> Option<&PeerView> {
        self.views.get(slot)
    }

    pub fn get_view_mut(&mut self, slot: Slot) -> &mut PeerView {
        if self.views.len() <= slot {
            self.views.resize(slot + 1, PeerView::default());
        }
        &mut self.views[slot]
    }
}

#[derive(Default)]
pub struct Tables {
    pub by_id: BTreeMap<TableId, Table>,
    ids: HashMap<Statement, TableId>,
    next_id: TableId,
}

impl Tables {
    pub fn find_table(&self, statement: &Statement) -> Option<&Table> {
        self.by_id.get(self.ids.get(statement)?)
    }

    /// `creator` is `None` for a verified signature. Returns `None` if the peer has created too many tables.
    pub fn obtain_table(&mut self, now: Duration, statement: Statement, creator: Option<Slot>) -> Option<&mut Table> {
        if !self.ids.contains_key(&statement) {
            let mut same_creator = self.by_id.values().filter(|table| table.creator == creator);
            let table_count = same_creator.clone().count();
            if creator.is_some() && table_count >= MAX_UNVERIFIED_TABLES {
                return None;
            } else if table_count >= MAX_VERIFIED_TABLES {
                let oldest_id = self.ids.remove(&same_creator.next()?.statement)?;
                self.by_id.remove(&oldest_id);
            }
            let (id, (signatures, received, views)) = (self.next_id, Default::default());
            self.by_id.insert(id, Table { id, statement, creation_time: now, signatures, received, views, creator });
            self.ids.insert(statement, id);
            self.next_id += 1;
        }
        let table = self.by_id.get_mut(&self.ids[&statement])?;
        table.creator = creator.and(table.creator);
        Some(table)
    }

    pub fn evict_tables(&mut self, now: Duration) {
        let is_expired = |_: &_, table: &mut Table| {
            now >= table.creation_time + if table.creator.is_some() { UNVERIFIED_RETENTION } else { RETENTION }
        };
        for (_, table) in self.by_id.extract_if(.., is_expired) {
            self.ids.remove(&table.statement);
        }
    }
}
