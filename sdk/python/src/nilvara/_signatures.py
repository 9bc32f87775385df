"""Ed25519 verification under the ZIP 215 rules, which the nodes apply."""

import hashlib

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
SQUARE_ROOT_OF_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)
ENCODED_BASE_POINT = (4 * pow(5, -1, PRIME) % PRIME).to_bytes(32, "little")

# Projective coordinates (X, Y, Z).
Point = tuple[int, int, int]


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Libsodium accepts a strict subset of the valid signatures, so only its refusals need the slower equation."""
    try:
        VerifyKey(public_key).verify(message, signature)
    except BadSignatureError:
        return satisfies_cofactored_equation(public_key, message, signature)
    return True


def satisfies_cofactored_equation(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Checks [8][s]B = [8]R + [8][k]A, where R and A may be non-canonical or of any order. All inputs are public."""
    key, commitment, base = map(decode_point, (public_key, signature[:32], ENCODED_BASE_POINT))
    scalar = int.from_bytes(signature[32:], "little")
    if not (key and commitment and base) or scalar >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little") % GROUP_ORDER
    products = add_points(multiply_point(key, challenge), multiply_point(base, GROUP_ORDER - scalar))
    x, y, z = multiply_point(add_points(commitment, products), 8)
    return x == 0 and y == z


def decode_point(encoding: bytes) -> Point | None:
    sign, y = divmod(int.from_bytes(encoding, "little"), 1 << 255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    candidate = pow(x_squared, (PRIME + 3) // 8, PRIME)
    for x in (candidate, candidate * SQUARE_ROOT_OF_MINUS_ONE % PRIME):
        if x * x % PRIME == x_squared:
            return (x if x & 1 == sign else -x % PRIME, y % PRIME, 1)
    return None


def add_points(left: Point, right: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = left, right
    xx, yy, zz = x1 * x2 % PRIME, y1 * y2 % PRIME, z1 * z2 % PRIME
    curve_term = CURVE_D * xx * yy
    x_denominator, y_denominator = (zz * zz + curve_term) % PRIME, (zz * zz - curve_term) % PRIME
    return (
        zz * y_denominator * (x1 * y2 + y1 * x2) % PRIME,
        zz * x_denominator * (xx + yy) % PRIME,
        x_denominator * y_denominator % PRIME,
    )


def multiply_point(point: Point, scalar: int) -> Point:
    product = (0, 1, 1)
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product
