package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks a source's servers before it is made or changed, and names everything that has to change at once. */
public final class Prerequisites {
    public static final String BALANCED =
            "its address leads to several servers in turn, which Freshet can't follow: list each by an address of its own";

    /** A balancer that draws at random between two servers passes this many once in 256 times, and its lookout then finds it. */
    private static final int LOGINS = 8;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int OLDEST_VERSION = 16;

    /** Before these, a transaction that was open across DDL leaves the sender's caches out of date, and later commits are lost. */
    private static final Map<Integer, Integer> FIRST_SOUND_MINORS = Map.of(16, 9, 17, 5);

    /** For decoding, for the checks beside it, and for watching the server; twice over while a leader is replaced. */
    private static final int SENDERS = 4;

    private static final String FACTS = """
            SELECT current_setting('server_version_num')::int / 10000 AS version, pg_is_in_recovery() AS standby,
                   current_setting('server_version_num')::int % 10000 AS minor,
                   current_setting('wal_level') = 'logical' AS logical, current_setting('hot_standby_feedback')::bool AS feedback,
                   current_setting('primary_slot_name') <> '' AS physical_slot,
                   current_setting('synchronous_standby_names') AS synchronous,
                   current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication) AS senders,
                   current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) AS slots,
                   current_setting('max_slot_wal_keep_size') <> '-1' AS limited,
                   to_regrole('rds_replication') IS NOT NULL AS amazon,
                   (SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc WHERE proname = 'pg_logical_emit_message') AS flushes,
                   (SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc WHERE proname = 'pg_log_standby_snapshot') AS hurries,
                   quote_ident(current_user) AS role, current_database() AS database""";

    private final Sessions sessions;
    private final SourceDef source;
    private final boolean isNew;
    private final Predicate<ServerUrl> mayBeUnlimited;
    private final Set<String> problems = new LinkedHashSet<>();
    private final List<String> notices = new ArrayList<>();
    private final Set<String> databases = new HashSet<>();
    private final List<Long> runs = new ArrayList<>();
    private boolean slotsLimited = true;

    /**
     * The publication as the primary had it by this position, and what the user should know.
     *
     * @param runs when each server was started
     * @param slotsLimited whether every server limits the log that a slot keeps
     */
    public record Passed(
            Publication publication, long position, List<String> notices, List<Long> runs, boolean slotsLimited) {}

    private Prerequisites(Sessions sessions, SourceDef source, boolean isNew, Predicate<ServerUrl> mayBeUnlimited) {
        this.sessions = sessions;
        this.source = source;
        this.isNew = isNew;
        this.mayBeUnlimited = mayBeUnlimited;
    }

    /**
     * Checks every server of the source.
     *
     * @param isNew whether nothing of it is on the servers yet
     * @param mayBeUnlimited the servers that need not limit the log that a slot keeps
     * @throws SqlException 08006 if a server can't be reached, and 55000 if something must be changed
     */
    public static Passed check(
            Sessions sessions, SourceDef source, boolean isNew, Predicate<ServerUrl> mayBeUnlimited) {
        return new Prerequisites(sessions, source, isNew, mayBeUnlimited).check();
    }

    private Passed check() {
        Publication publication = null;
        long position = 0;
        for (int i = 0; i < source.servers().size(); i++) {
            ServerUrl server = source.servers().get(i);
            boolean isPrimary = i == 0;
            String label = (isPrimary ? "the primary " : "the standby ") + server;
            try (Session session = sessions.open(server, TIMEOUT)) {
                long run = session.startedAt();
                runs.add(run);
                require(leadsOnlyTo(server, run), label + ": " + BALANCED);
                OptionalLong system = session.systemId();
                boolean recent = session.one(FACTS, facts -> {
                    tryReplication(server, label, session, facts);
                    requireSlotLimit(server, label, facts);
                    return judge(label, isPrimary, system, facts);
                });
                if (recent && isPrimary) {
                    publication = describe(session);
                    position = session.position();
                }
            } catch (Sessions.Pooled e) {
                problems.add(label + ": " + e.getMessage());
            } catch (SQLException e) {
                throw new SqlException(
                        SqlState.CONNECTION_FAILURE, "could not connect to " + label + ": " + Sessions.describe(e));
            }
        }
        require(databases.size() <= 1, "the URLs must all name the same database, of a primary and its own standbys");
        if (publication == null || !problems.isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "PostgreSQL is not ready to be source \"" + source.name() + "\":\n- "
                            + String.join("\n- ", problems));
        }
        return new Passed(publication, position, notices, runs, slotsLimited);
    }

    private boolean leadsOnlyTo(ServerUrl server, long run) throws SQLException {
        for (int login = 0; login < LOGINS; login++) {
            if (sessions.runAt(server, TIMEOUT) != run) {
                return false;
            }
        }
        return true;
    }

    /** A primary needs one behind a standby too: it gets the slot if it is ever read, and may become a standby itself. */
    private void requireSlotLimit(ServerUrl server, String label, ResultSet facts) throws SQLException {
        if (facts.getBoolean("limited")) {
            return;
        }
        slotsLimited = false;
        require(
                mayBeUnlimited.test(server),
                label + " would keep its log without limit while Freshet is down, until its disk is full: "
                        + (facts.getBoolean("amazon")
                                ? "set max_slot_wal_keep_size in its parameter group"
                                : "run ALTER SYSTEM SET max_slot_wal_keep_size = '10GB' and SELECT pg_reload_conf() there")
                        + ", with a size that it can spare. To accept the risk instead, add the option unlimited_slots 'accept'");
    }

    /** Managed servers give the right to replicate in ways of their own, so only trying it tells. */
    private void tryReplication(ServerUrl server, String label, Session ordinary, ResultSet facts) throws SQLException {
        try (Session session = sessions.openForReplication(server, TIMEOUT)) {
            session.timeline();
            require(session.startedAt() == ordinary.startedAt(), label + ": " + BALANCED);
        } catch (SQLException e) {
            boolean full = Sessions.isCrowded(e);
            if (full ? !mayUseSlots(ordinary) : isDenial(e)) {
                String role = facts.getString("role");
                problems.add(
                        facts.getBoolean("amazon")
                                ? "run GRANT rds_replication TO " + role
                                : "run ALTER ROLE " + role + " REPLICATION");
            } else if (!full) {
                problems.add(label + " takes no replication connection: " + Sessions.describe(e));
            }
        }
    }

    /** The server checks the right before it finds that no slot has an empty name. */
    private static boolean mayUseSlots(Session session) {
        try {
            session.execute("SELECT pg_replication_slot_advance('', '0/1')");
            return true;
        } catch (SQLException e) {
            return !isDenial(e);
        }
    }

    private static boolean isDenial(SQLException failure) {
        return SqlState.INSUFFICIENT_PRIVILEGE.code().equals(failure.getSQLState());
    }

    /** Returns false if the server is too old to be asked more. */
    private boolean judge(String label, boolean isPrimary, OptionalLong system, ResultSet facts) throws SQLException {
        String role = facts.getString("role");
        boolean alone = source.servers().size() == 1;
        databases.add(system + " " + facts.getString("database"));
        require(
                facts.getInt("version") >= OLDEST_VERSION,
                label + " runs PostgreSQL " + facts.getInt("version") + ": upgrade it to " + OLDEST_VERSION
                        + " or later");
        int sound = FIRST_SOUND_MINORS.getOrDefault(facts.getInt("version"), 0);
        if (facts.getInt("minor") < sound) {
            (isNew ? problems : notices)
                    .add(label + " may not send a table's changes after ALTER PUBLICATION: upgrade it to PostgreSQL "
                            + facts.getInt("version") + "." + sound + " or later");
        }
        require(
                facts.getBoolean("standby") != isPrimary,
                label + (isPrimary ? " is a standby" : " is not in recovery, so it is no standby"));
        require(
                facts.getBoolean("logical"),
                label + " needs " + (facts.getBoolean("amazon") ? "rds.logical_replication = 1" : "wal_level = logical")
                        + ", and a restart");
        require(
                facts.getBoolean("flushes"),
                "run GRANT EXECUTE ON FUNCTION pg_logical_emit_message TO " + role + ", for each of its forms");
        require(system.isPresent(), "run GRANT EXECUTE ON FUNCTION pg_control_system() TO " + role);
        int senders = isPrimary && !alone ? 1 : SENDERS;
        require(
                !isNew || facts.getInt("senders") >= senders,
                label + " needs max_wal_senders raised by " + (senders - facts.getInt("senders")) + ", and a restart");
        require(
                !isNew || (isPrimary && !alone) || facts.getInt("slots") > 0,
                label + " needs max_replication_slots raised by 1, and a restart");

        if (!isPrimary) {
            require(
                    facts.getBoolean("feedback"),
                    label + " needs hot_standby_feedback = on, or vacuum will invalidate its slot");
            advise(
                    facts.getBoolean("physical_slot"),
                    label
                            + " has no primary_slot_name, so vacuum can invalidate its slot while it is down, which costs a new snapshot");
        } else if (alone) {
            require(
                    !facts.getString("synchronous").contains("*"),
                    label
                            + " would take Freshet for a synchronous standby: replace the * in synchronous_standby_names with names, or give the source a standby");
            notices.add("the source has no standby, so its changes are decoded on the primary");
        } else {
            advise(
                    !isNew || facts.getInt("senders") != 1,
                    label
                            + " has only one free WAL sender, so it can't vouch for a standby that has lost its slot: raise max_wal_senders");
            advise(
                    facts.getBoolean("hurries"),
                    "a snapshot may wait 30 s to start, and a takeover read 30 s of the log again: to spare that, run GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot() TO "
                            + role);
            advise(
                    !facts.getString("synchronous").isBlank(),
                    label + " has no synchronous standby, so a promotion can lose acknowledged commits");
        }
        return facts.getInt("version") >= OLDEST_VERSION;
    }

    private @Nullable Publication describe(Session primary) {
        try {
            Publication publication = Publication.describe(primary, PostgresSourceOptions.publicationOf(source));
            (isNew ? problems : notices).addAll(publication.problems());
            notices.addAll(publication.omissions());
            advise(
                    !isNew || publication.asText().isEmpty(),
                    "these columns can be shown, but need ::text to be sorted or computed on:  "
                            + String.join(", ", publication.asText()));
            return publication;
        } catch (SQLException e) {
            problems.add(Sessions.describe(e));
            return null;
        }
    }

    private void require(boolean holds, String problem) {
        if (!holds) {
            problems.add(problem);
        }
    }

    private void advise(boolean holds, String notice) {
        if (!holds) {
            notices.add(notice);
        }
    }
}
