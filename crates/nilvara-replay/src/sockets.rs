//! Ports in a fixed order, and Unix sockets instead of TCP, whose timers run in the kernel. UDP on loopback has no timers.

use libc::{c_int, c_void, sockaddr, sockaddr_in, sockaddr_un, socklen_t};

use crate::{descriptors::wait_until_ready, turn::Turn};

const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// The length of a Unix address that stands for a port: the family, the zero of an abstract name, and the port.
const PORT_ADDRESS_LENGTH: socklen_t = 5;

fn is_unix_socket(descriptor: c_int) -> bool {
    let (mut domain, mut length) = (0, size_of::<c_int>() as socklen_t);
    unsafe { libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_DOMAIN, (&raw mut domain).cast(), &mut length) };
    domain == libc::AF_UNIX
}

fn allocate_port(turn: &Turn) -> u16 {
    let port_count = &mut turn.get_scheduler().port_count;
    *port_count = port_count.wrapping_add(1);
    (FIRST_EPHEMERAL_PORT | *port_count).to_be()
}

/// Returns the port in network byte order, or `None` for another family than IP.
unsafe fn read_port(address: *const sockaddr) -> Option<u16> {
    let family = c_int::from(unsafe { (*address).sa_family });
    matches!(family, libc::AF_INET | libc::AF_INET6).then(|| unsafe { (*address.cast::<sockaddr_in>()).sin_port })
}

type AddressFunction = unsafe extern "C" fn(c_int, *const sockaddr, socklen_t) -> c_int;

fn call_with_port(function: AddressFunction, descriptor: c_int, port: u16) -> c_int {
    let mut address = sockaddr_un { sun_family: libc::AF_UNIX as _, sun_path: [0; _] };
    address.sun_path[1..3].copy_from_slice(&port.to_ne_bytes().map(|byte| byte as _));
    unsafe { function(descriptor, (&raw const address).cast(), PORT_ADDRESS_LENGTH) }
}

/// Returns `result`, after converting a Unix address that stands for a port to the loopback address.
unsafe fn restore_address(result: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int {
    unsafe {
        if result >= 0
            && let Some(&sockaddr { sa_family, sa_data: [0, first, second, ..] }) = address.as_ref()
            && (c_int::from(sa_family), *length) == (libc::AF_UNIX, PORT_ADDRESS_LENGTH)
        {
            *address.cast() = sockaddr_in {
                sin_family: libc::AF_INET as _,
                sin_port: u16::from_ne_bytes([first as u8, second as u8]),
                sin_addr: libc::in_addr { s_addr: libc::INADDR_LOOPBACK.to_be() },
                sin_zero: [0; _],
            };
            *length = size_of::<sockaddr_in>() as socklen_t;
        }
    }
    result
}

intercept! {
    fn socket(turn, domain: c_int, kind: c_int, protocol: c_int) -> c_int {
        let is_stream = kind & !(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK) == libc::SOCK_STREAM;
        if is_stream { socket(libc::AF_UNIX, kind, 0) } else { socket(domain, kind, protocol) }
    }

    fn bind(turn, descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
        let Some(port) = read_port(address) else { return bind(descriptor, address, length) };
        let port = if port == 0 { allocate_port(turn) } else { port };
        if is_unix_socket(descriptor) {
            return call_with_port(bind, descriptor, port);
        }
        let mut copy: libc::sockaddr_in6 = std::mem::zeroed();
        (&raw mut copy).cast::<u8>().copy_from(address.cast(), size_of_val(&copy).min(length as usize));
        copy.sin6_port = port;
        bind(descriptor, (&raw const copy).cast(), length)
    }

    fn connect(turn, descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
        let Some(port) = read_port(address).filter(|_| is_unix_socket(descriptor)) else {
            return connect(descriptor, address, length);
        };
        call_with_port(bind, descriptor, allocate_port(turn));
        call_with_port(connect, descriptor, port)
    }

    fn accept4(turn, descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int {
        wait_until_ready(turn, descriptor, libc::POLLIN);
        restore_address(accept4(descriptor, address, length, flags), address, length)
    }

    fn getsockname(turn, descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int {
        restore_address(getsockname(descriptor, address, length), address, length)
    }

    fn getpeername(turn, descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int {
        restore_address(getpeername(descriptor, address, length), address, length)
    }

    fn setsockopt(turn, descriptor: c_int, level: c_int, name: c_int, value: *const c_void, length: socklen_t) -> c_int {
        // The kernel's timestamps would show the real time.
        let is_timestamp = (level, name) == (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
        let is_ignored = is_timestamp || level != libc::SOL_SOCKET && is_unix_socket(descriptor);
        if is_ignored { 0 } else { setsockopt(descriptor, level, name, value, length) }
    }
}
