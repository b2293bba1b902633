"""Uses a gateway as an asyncpg program would. The argument is its URL. A wrong answer fails an assertion."""

import asyncio
import sys
from decimal import Decimal

import asyncpg


async def main(url):
    async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
        # The first array has the driver look its type up in the catalog.
        rows = await pool.fetch("SELECT id, stops FROM orders.loads WHERE id = ANY($1) ORDER BY id", [1, 2])
        assert [tuple(row) for row in rows] == [(1, [1, 2]), (2, [3])], rows
        assert await pool.fetchval("SELECT kg FROM load_totals WHERE tenant = $1", "ana") == Decimal("30.00")
        assert await pool.fetchval("SELECT $1::regclass::text", "public.load_totals") == "load_totals"

        await pool.execute("SELECT pg_advisory_lock(5), set_config('application_name', 'lent', false)")
        left = await pool.fetchrow("SELECT count(*), current_setting('application_name') FROM pg_locks WHERE objid = 5")
        assert tuple(left) == (0, ""), left


asyncio.run(main(sys.argv[1]))
print("ok")
