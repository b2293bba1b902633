-- pg_input_is_valid, and so a cast, takes 1_000 for an oid, and doesn't take 0x1f for a float or a cidr.
-- Promise: P71 and P72.
SELECT pg_input_is_valid('1_000', 'oid'), pg_input_is_valid('0o17', 'oid'), pg_input_is_valid('08', 'oid');
SELECT '010'::oid, '0x1f'::oid, '-1'::oid;
SELECT pg_input_is_valid('0b11', 'oid');
SELECT pg_input_is_valid('0x1f', 'float8'), pg_input_is_valid('0x1f', 'float4'), pg_input_is_valid('0x1f', 'cidr');
SELECT '0x1f'::float8, '-0X1.8p1'::float4, '0x.8'::float8;
SELECT '0x1f'::cidr, '0xc0a8'::cidr, '0xa/8'::cidr;
SELECT circle(point(1, 2));
