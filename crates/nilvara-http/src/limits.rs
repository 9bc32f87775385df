//! Shares bounded resources between clients, and between the connections of one client.
//!
//! No client gets all of a resource. Programs behind one address count as one client, so a client at its limit takes
//! the resource from its own stalled connections. See `journal/api-limits.md`.

use std::{
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::HashMap;
use nilvara_api::ErrorCode;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    MAX_CLIENT_BACKLOG_BYTES,
    error::{HttpError, Result},
};

/// A client is refused once it holds this multiple of the free amount, which is 3/4 of the capacity if it is alone.
const CLIENT_SHARE_FACTOR: usize = 3;
/// A connection that has waited this long for its peer is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A client's further jobs wait outside the worker pools, so they do not delay those of others.
const MAX_CLIENT_JOB_COUNTS: [usize; 3] = [32, 4, 3];
const MAX_CLIENT_BLOCK_READER_COUNT: usize = 3;
const MAX_CLIENT_SEARCH_COUNT: usize = 4;
/// A client's further submissions wait outside the backend, so they do not cause the refusal of those of others.
const MAX_CLIENT_SUBMISSION_BYTES: usize = MAX_CLIENT_BACKLOG_BYTES / 4 * 3;

/// A search for a mistyped id takes milliseconds, and most unknown ids are merely in transit. So a client's searches that find
/// nothing are limited to one per this interval, in bursts of [`SEARCH_BURST_LENGTH`].
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);
const SEARCH_BURST_LENGTH: u32 = 32;

tokio::task_local! {
    /// The connection that the current task serves.
    pub static CONNECTION: Arc<Connection>;
}

/// An IPv4 address or an IPv6 /64 network.
pub struct Client {
    pub address: IpAddr,
    /// By [`Pool`](crate::context::Pool).
    pub job_permits: [Semaphore; 3],
    /// For the log, and for the archive.
    pub block_reader_permits: [Arc<Semaphore>; 2],
    pub search_permits: Arc<Semaphore>,
    /// In the unit of [`compute_backlog_charge`](crate::compute_backlog_charge).
    pub submission_permits: Arc<Semaphore>,
    /// When the client's budget of searches is full again.
    search_refill_time: Mutex<Instant>,
}

impl Client {
    /// Returns `false` if the client has used up its budget.
    pub fn reserve_search(&self) -> bool {
        let (mut refill_time, now) = (self.search_refill_time.lock(), Instant::now());
        let has_budget = *refill_time < now + SEARCH_INTERVAL * SEARCH_BURST_LENGTH;
        if has_budget {
            *refill_time = now.max(*refill_time) + SEARCH_INTERVAL;
        }
        has_budget
    }

    pub fn refund_search(&self) {
        *self.search_refill_time.lock() -= SEARCH_INTERVAL;
    }
}

#[derive(Default)]
pub struct ClientTable(HashMap<IpAddr, Weak<Client>>);

impl ClientTable {
    pub fn add_connection(&mut self, address: IpAddr) -> Arc<Connection> {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let client = self.0.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let client = Arc::new(Client {
                address,
                job_permits: MAX_CLIENT_JOB_COUNTS.map(Semaphore::new),
                block_reader_permits: [MAX_CLIENT_BLOCK_READER_COUNT; 2].map(|count| Semaphore::new(count).into()),
                search_permits: Semaphore::new(MAX_CLIENT_SEARCH_COUNT).into(),
                submission_permits: Semaphore::new(MAX_CLIENT_SUBMISSION_BYTES).into(),
                search_refill_time: Instant::now().into(),
            });
            self.0.retain(|_, client| client.strong_count() > 0);
            self.0.insert(address, Arc::downgrade(&client));
            client
        });
        let activity = Mutex::new(Activity { level: 0, changed_at: Instant::now() });
        Arc::new(Connection { client, eviction: CancellationToken::new(), activity })
    }
}

struct Activity {
    /// The open requests minus the waits for the peer. The server has work for the connection if it is positive.
    level: i32,
    changed_at: Instant,
}

pub struct Connection {
    pub client: Arc<Client>,
    /// Closes the connection.
    pub eviction: CancellationToken,
    activity: Mutex<Activity>,
}

impl Connection {
    fn change_activity(&self, difference: i32) {
        let mut activity = self.activity.lock();
        *activity = Activity { level: activity.level + difference, changed_at: Instant::now() };
    }

    fn get_stall_start(&self, now: Instant) -> Option<Instant> {
        let Activity { level, changed_at } = *self.activity.lock();
        (level <= 0 && now >= changed_at + STALL_TIMEOUT).then_some(changed_at)
    }
}

/// Changes the activity of the current connection until it is dropped.
pub struct ActivityGuard {
    connection: Arc<Connection>,
    difference: i32,
}

impl ActivityGuard {
    pub fn begin_request() -> Self {
        Self::new(1)
    }

    pub fn begin_peer_wait() -> Self {
        Self::new(-1)
    }

    fn new(difference: i32) -> Self {
        let connection = CONNECTION.get();
        connection.change_activity(difference);
        Self { connection, difference }
    }
}

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        self.connection.change_activity(-self.difference);
    }
}

#[derive(Default)]
struct ClientUsage {
    amount: usize,
    /// The connection and the amount of each permit, by its id.
    permits: HashMap<u64, (Arc<Connection>, usize)>,
}

#[derive(Default)]
struct Usage {
    amount: usize,
    clients: HashMap<IpAddr, ClientUsage>,
    last_permit_id: u64,
}

impl Usage {
    /// Returns `None` if the permit holds nothing.
    fn remove_permit(&mut self, address: IpAddr, permit_id: u64) -> Option<Arc<Connection>> {
        let client = self.clients.get_mut(&address)?;
        let (connection, amount) = client.permits.remove(&permit_id)?;
        (client.amount, self.amount) = (client.amount - amount, self.amount - amount);
        if client.permits.is_empty() {
            self.clients.remove(&address);
        }
        Some(connection)
    }

    /// Removes a permit of the client's longest stalled connection.
    fn remove_stalled_permit(&mut self, address: IpAddr) -> Option<Arc<Connection>> {
        let (permits, now) = (self.clients.get(&address)?.permits.iter(), Instant::now());
        let (_, permit_id) = permits.filter_map(|(id, permit)| Some((permit.0.get_stall_start(now)?, *id))).min()?;
        self.remove_permit(address, permit_id)
    }
}

/// A bounded resource that refuses a request instead of queueing it.
#[derive(Clone)]
pub struct Limit {
    usage: Arc<Mutex<Usage>>,
    capacity: usize,
    unit: &'static str,
}

impl Limit {
    pub fn new(capacity: usize, unit: &'static str) -> Self {
        Self { usage: Arc::default(), capacity, unit }
    }

    /// Charges `amount` to the current connection.
    pub fn acquire_permit(&self, amount: usize) -> Result<Permit> {
        let id = {
            let mut usage = self.usage.lock();
            usage.last_permit_id += 1;
            usage.last_permit_id
        };
        let permit = Permit { limit: self.clone(), connection: CONNECTION.get(), id };
        permit.add_amount(amount).map(|()| permit)
    }
}

pub struct Permit {
    limit: Limit,
    connection: Arc<Connection>,
    id: u64,
}

impl Permit {
    pub fn add_amount(&self, amount: usize) -> Result<()> {
        let (Limit { usage, capacity, unit }, address) = (&self.limit, self.connection.client.address);
        let mut usage = usage.lock();
        loop {
            let held_amount = usage.clients.get(&address).map_or(0, |client| client.amount);
            let free_amount = capacity - usage.amount;
            if amount <= free_amount && held_amount < CLIENT_SHARE_FACTOR * free_amount {
                break;
            }
            let Some(stalled_connection) = usage.remove_stalled_permit(address) else {
                let message = format!(
                    "client {address} is at its limit: it holds {held_amount} of the node's {capacity} {unit}, and \
                     {free_amount} remain for others; retry later"
                );
                return Err(HttpError::new(ErrorCode::Overloaded, message));
            };
            stalled_connection.eviction.cancel();
        }
        usage.amount += amount;
        let client = usage.clients.entry(address).or_default();
        client.amount += amount;
        client.permits.entry(self.id).or_insert_with(|| (self.connection.clone(), 0)).1 += amount;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.limit.usage.lock().remove_permit(self.connection.client.address, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_from(limit: &Limit, address: &str) -> Result<Permit> {
        CONNECTION
            .sync_scope(ClientTable::default().add_connection(address.parse().unwrap()), || limit.acquire_permit(1))
    }

    #[test]
    fn each_client_leaves_a_quarter_of_the_free_amount() {
        let limit = Limit::new(64, "items");
        let acquire_all = |address| {
            let acquire_active = || {
                let permit = acquire_from(&limit, address).ok()?;
                Some((CONNECTION.sync_scope(permit.connection.clone(), ActivityGuard::begin_request), permit))
            };
            std::iter::from_fn(acquire_active).collect::<Vec<_>>()
        };
        let permits = ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2"].map(acquire_all);
        assert_eq!(["192.0.2.3", "192.0.2.4"].map(acquire_all).map(|permits| permits.len()), [1, 0]);
        assert_eq!(permits.map(|permits| permits.len()), [48, 0, 12, 0, 3]);
        assert!(limit.usage.lock().clients.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn only_searches_without_a_result_use_up_the_budget() {
        let client = ClientTable::default().add_connection([192, 0, 2, 1].into()).client.clone();
        for _ in 0..100 {
            assert!(client.reserve_search());
            client.refund_search();
        }
        let count_searches = || (0..100).filter(|_| client.reserve_search()).count();
        assert_eq!(count_searches(), 32);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(count_searches(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_evicts_only_its_own_stalled_connections() {
        let limit = Limit::new(2, "items");
        let permits = [(); 2].map(|()| acquire_from(&limit, "192.0.2.1").unwrap());
        let _request = CONNECTION.sync_scope(permits[0].connection.clone(), ActivityGuard::begin_request);
        assert!(acquire_from(&limit, "192.0.2.1").is_err());
        tokio::time::advance(STALL_TIMEOUT).await;
        assert!(acquire_from(&limit, "192.0.2.2").is_err());
        let _replacement = acquire_from(&limit, "192.0.2.1").unwrap();
        assert!(acquire_from(&limit, "192.0.2.1").is_err());
        assert_eq!(permits.map(|permit| permit.connection.eviction.is_cancelled()), [false, true]);
        assert_eq!(limit.usage.lock().amount, 1);
    }
}
