package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.settings.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A session's portals and cursors, which share their names as in PostgreSQL. */
final class Portals {
    private static final int MAX_PORTALS = 10_000;

    private final Map<String, Portal> byName = new HashMap<>(2);
    private final Claim memory = new Claim();
    private long added;
    private long heldUses;

    /** Fails unless a portal of this name can be added. The unnamed one is simply replaced. */
    void checkFree(String name) {
        if (!name.isEmpty() && byName.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        }
        if (byName.size() >= MAX_PORTALS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may have " + MAX_PORTALS + " cursors at most");
        }
    }

    void add(String name, Portal portal) {
        checkFree(name);
        close(name);
        portal.number = added++;
        byName.put(name, portal);
    }

    /** Counts memory that a portal holds until it is closed. If there is no room, it is closed now. */
    void hold(String name, long bytes) {
        Portal portal = byName.get(name);
        if (portal == null) {
            return;
        }
        try {
            memory.add(bytes);
            portal.bytes += bytes;
        } catch (SqlException e) {
            close(name);
            throw e;
        }
    }

    /** By their names, without the unnamed one. */
    Map<String, Portal> named() {
        Map<String, Portal> named = new TreeMap<>(byName);
        named.remove("");
        return named;
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** Whether the end of a transaction would close none that is still of use. That of a command which has run is not. */
    boolean areHeldOrSpent() {
        return byName.values().stream()
                .allMatch(portal -> portal.life == Portal.Life.SESSION
                        || (portal.started && portal.rows == null && portal.failure == null));
    }

    @Nullable
    Portal find(String name) {
        return byName.get(name);
    }

    /** @param kind {@code portal} or {@code cursor}, as the client would call it */
    Portal get(String name, String kind) {
        Portal portal = byName.get(name);
        if (portal == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, kind + " \"" + name + "\" does not exist");
        }
        noteUse(portal);
        return portal;
    }

    /** Counts the uses of cursors that outlive their transactions, which no rollback undoes. */
    long heldUses() {
        return heldUses;
    }

    private void noteUse(Portal portal) {
        heldUses += portal.life == Portal.Life.SESSION ? 1 : 0;
    }

    void close(String name) {
        Portal portal = byName.remove(name);
        if (portal != null) {
            release(portal);
        }
    }

    /** A client discards the rows of a statement that fails, and must not read on past the gap. */
    void closeIfRowsAreLost(Job job, String name, RowCursor rows) {
        long before = rows.taken();
        job.ifFailed(() -> {
            if (rows.taken() != before) {
                close(name);
            }
        });
    }

    void closeAll() {
        byName.values().forEach(this::release);
        byName.clear();
    }

    /** What closes every portal that is added from now on. */
    Runnable undo() {
        long first = added;
        return () -> List.copyOf(byName.keySet()).stream()
                .filter(name -> get(name, "portal").number >= first)
                .forEach(this::close);
    }

    /** @param settings as the transaction had them */
    void endTransaction(boolean committed, Settings settings) {
        byName.values().removeIf(portal -> {
            if (committed && portal.life == Portal.Life.HOLD_IF_COMMITTED) {
                portal.hold(settings);
            }
            if (portal.life != Portal.Life.SESSION) {
                release(portal);
            }
            return portal.life != Portal.Life.SESSION;
        });
    }

    private void release(Portal portal) {
        noteUse(portal);
        portal.close();
        memory.add(-portal.bytes);
    }
}
