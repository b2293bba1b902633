package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Times;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.activity.AdvisoryLocks;
import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.pgcatalog.Image;
import io.freshet.pgcatalog.Oids;
import io.freshet.pgcatalog.Sheet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of all the gateways, as one statement sees them, and the functions that cancel and end them. */
final class Activities {
    private static final String HIDDEN = "<insufficient privilege>";

    private final Image image;
    private final SessionDirectory.Census census;

    private Activities(Image image, SessionDirectory.Census census) {
        this.image = image;
        this.census = census;
    }

    private record Asked(CompletableFuture<Activities> answer) {}

    private static CompletableFuture<Activities> of(Caller caller, Job job) {
        return job.local(
                        Asked.class,
                        () -> new Asked(Readings.search(caller, job)
                                .thenCompose(search -> job.await(
                                                caller.directory().census())
                                        .thenApply(census -> {
                                            census.silent()
                                                    .forEach(
                                                            gateway -> caller.own()
                                                                    .warn(
                                                                            gateway
                                                                                    + " can't be reached, so its sessions are left out"));
                                            return new Activities(search.image(), census);
                                        }))))
                .answer();
    }

    static Optional<CompletableFuture<List<RowBatch>>> rows(Caller caller, Job job, String relation) {
        BiConsumer<Activities, Sheet> listing = switch (relation) {
            case "pg_stat_activity" -> Activities::listSessions;
            case "pg_stat_ssl" -> Activities::listEncryption;
            case "pg_locks" -> Activities::listLocks;
            default -> null;
        };
        return Optional.ofNullable(listing)
                .map(found -> of(caller, job)
                        .thenCompose(all -> job.offload(() -> {
                            Sheet sheet = new Sheet(relation);
                            found.accept(all, sheet);
                            return sheet.finish();
                        })));
    }

    static void defineFunctions() {
        List<SqlType> pid = List.of(SqlType.INT4);
        SystemFunctions.defineActing(
                "pg_cancel_backend",
                pid,
                SqlType.BOOLEAN,
                (caller, job, arguments) -> signal(caller, job, arguments, false));
        for (List<SqlType> parameters : List.of(pid, List.of(SqlType.INT4, SqlType.INT8))) {
            SystemFunctions.defineActing(
                    "pg_terminate_backend",
                    parameters,
                    SqlType.BOOLEAN,
                    (caller, job, arguments) -> signal(caller, job, arguments, true));
        }
        SystemFunctions.defineWaiting(
                "pg_blocking_pids",
                pid,
                SqlType.INT4.array(),
                (caller, job, arguments) -> of(caller, job)
                        .thenApply(all ->
                                Sheet.datum(all.blockers(arguments.getFirst().word()))));
        SystemFunctions.define(
                "current_query",
                List.of(),
                SqlType.TEXT,
                (caller, _) -> caller.activity().query());
        SqlType inet = SqlType.of(TypeKind.INET);
        SystemFunctions.define(
                "inet_client_addr",
                List.of(),
                inet,
                (caller, _) -> address(caller.activity().ends().clientAddress()));
        SystemFunctions.define(
                "inet_server_addr",
                List.of(),
                inet,
                (caller, _) -> address(caller.activity().ends().serverAddress()));
        SystemFunctions.define(
                "inet_client_port",
                List.of(),
                SqlType.INT4,
                (caller, _) -> caller.activity().ends().clientPort());
        SystemFunctions.define(
                "inet_server_port",
                List.of(),
                SqlType.INT4,
                (caller, _) -> caller.activity().ends().serverPort());
        for (String name : List.of("pg_postmaster_start_time", "pg_conf_load_time")) {
            SystemFunctions.define(
                    name,
                    List.of(),
                    SqlType.TIMESTAMPTZ,
                    (caller, _) -> time(caller.directory().startMicros()));
        }
    }

    private static CompletableFuture<Datum> signal(Caller caller, Job job, List<Datum> arguments, boolean terminate) {
        int pid = (int) arguments.getFirst().word();
        return of(caller, job).thenCompose(all -> {
            Activity.Report session = SessionDirectory.find(all.census, pid).orElse(null);
            if (session == null) {
                caller.own().warn("PID " + pid + " is not a session of this cluster");
                return CompletableFuture.completedFuture(Datum.FALSE);
            }
            // The rights are those of now, even if the transaction's catalogs show an earlier state.
            Catalog catalog = caller.cluster().catalog();
            long role = caller.user().roleIn(catalog);
            if (!catalog.roles().actsAs(role, session.role())
                    || (catalog.roles().isSuperuser(session.role())
                            && !catalog.roles().isSuperuser(role))) {
                throw User.denied(terminate ? "to terminate process" : "to cancel query");
            }
            return job.await(caller.directory().signal(session, terminate))
                    .thenApply(found -> Datum.of(found.booleanValue()));
        });
    }

    /** As in PostgreSQL, only a role with the rights of a session's sees what it does. Nor is any other told that role's name. */
    private void listSessions(Sheet sheet) {
        for (Activity.Report session : census.sessions()) {
            long role = image.roleOid(session.role());
            sheet.row()
                    .set("datid", Oids.DATABASE)
                    .set("datname", Caller.DATABASE)
                    .set("pid", session.pid())
                    .set("usesysid", role)
                    .set("usename", image.nameOfRole(session.role()))
                    .set("application_name", session.application())
                    .set("query", HIDDEN);
            if (image.actsAs(session.role())) {
                boolean isIdle = session.state() != Activity.State.ACTIVE;
                sheet.set("client_addr", address(session.ends().clientAddress()))
                        .set("client_port", session.ends().clientPort())
                        .set("backend_start", time(session.startMicros()))
                        .set("xact_start", time(session.transactionMicros()))
                        .set("query_start", time(session.queryMicros()))
                        .set("state_change", time(session.stateMicros()))
                        .set("wait_event_type", isIdle ? "Client" : session.awaited() != null ? "Lock" : null)
                        .set("wait_event", isIdle ? "ClientRead" : session.awaited() != null ? "advisory" : null)
                        .set("state", session.state().label)
                        .set("query", session.query())
                        .set("backend_type", "client backend");
            }
        }
    }

    private void listEncryption(Sheet sheet) {
        census.sessions().stream()
                .filter(session -> image.actsAs(session.role()))
                .forEach(session -> sheet.row()
                        .set("pid", session.pid())
                        .set("ssl", session.ends().encrypted()));
    }

    private void listLocks(Sheet sheet) {
        census.locks().stream()
                .map(claim -> new AdvisoryLocks.Claim(claim.pid(), claim.key(), claim.shared(), false))
                .distinct()
                .forEach(claim -> lock(claim, true, sheet));
        awaited().forEach(claim -> lock(claim, false, sheet));
    }

    private Stream<AdvisoryLocks.Claim> awaited() {
        return census.sessions().stream().flatMap(session -> Stream.ofNullable(session.awaited()));
    }

    private List<Integer> blockers(long pid) {
        return awaited()
                .filter(claim -> claim.pid() == pid)
                .flatMap(claim -> census.locks().stream().filter(claim::excludes))
                .map(AdvisoryLocks.Claim::pid)
                .filter(holder -> holder != pid)
                .distinct()
                .toList();
    }

    private static void lock(AdvisoryLocks.Claim claim, boolean granted, Sheet sheet) {
        sheet.row()
                .set("locktype", "advisory")
                .set("database", Oids.DATABASE)
                .set("classid", claim.key().number() >>> Integer.SIZE)
                .set("objid", Integer.toUnsignedLong((int) claim.key().number()))
                .set("objsubid", claim.key().isPair() ? 2 : 1)
                .set("pid", claim.pid())
                .set("mode", claim.shared() ? "ShareLock" : "ExclusiveLock")
                .set("granted", granted)
                .set("fastpath", false);
    }

    private static @Nullable Long time(long unixMicros) {
        return unixMicros == 0 ? null : Times.UNIX_EPOCH + unixMicros;
    }

    /** An address of IPv6 may end with its interface. */
    private static Datum address(String text) {
        return text.isEmpty()
                ? Datum.NULL
                : ValueType.of(SqlType.of(TypeKind.INET)).parse(text.split("%", -1)[0]);
    }
}
