package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.SinkDef;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.AddressWatch;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.KeyedChanges;
import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Staged;
import io.freshet.sinks.run.Target;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One connection to a sink's table. */
public final class PostgresTarget implements Target {
    private static final int MAX_NAME_BYTES = 63;
    private static final List<String> RESERVED = List.of(ProgressRow.TABLE, DigestRow.TABLE, Adoption.TABLE);

    /** A table that this connection has claimed. */
    private record Claimed(TableSession session, TargetTable table, Holder holder, Permit permit) {}

    @FunctionalInterface
    private interface Body {
        void run(Claimed claim) throws SQLException, TargetException;
    }

    private final SinkDef.Table destination;
    private final SinkColumns columns;
    private final List<ValueType> types;
    private final List<Boolean> isComparedAsText;
    private final ClusterConfig config;
    private final Duration patience;
    private volatile @Nullable TargetConnection connection;
    private volatile boolean isInUse;
    private volatile boolean isClosed;
    private @Nullable Claimed claimed;
    private volatile @Nullable TableAudit audit;
    private volatile @Nullable AddressWatch addressWatch;
    private volatile boolean hasMoved;
    private long stagedRows;

    /** One that the last load has left. The table has no frontier until another load finds none. */
    private volatile @Nullable StrayRow stray;

    public PostgresTarget(SinkDef.Table destination, SinkColumns columns, ClusterConfig config, Duration patience) {
        this.destination = destination;
        this.columns = columns;
        this.types = columns.all().stream()
                .map(column -> ValueType.of(column.type()))
                .toList();
        this.isComparedAsText = columns.all().stream()
                .map(ColumnDef::type)
                .map(ColumnTypes::isComparedAsText)
                .toList();
        this.config = config;
        this.patience = patience;
    }

    /** Reads the options of CREATE SINK. A table's name is read as SQL would, and any other text is taken as it is. */
    public static SinkDef.Table parse(String url, String table, ClusterConfig config) {
        List<String> parts;
        try {
            parts = Identifiers.parse(table);
        } catch (SqlException _) {
            parts = List.of(table);
        }
        if (parts.size() > 2
                || RESERVED.contains(parts.getLast())
                || parts.stream().anyMatch(part -> part.isEmpty() || part.getBytes(UTF_8).length > MAX_NAME_BYTES)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"table\" must be name or schema.name, each of 1 to " + MAX_NAME_BYTES + " bytes, and not "
                            + String.join(" or ", RESERVED));
        }
        return new SinkDef.Table(
                Urls.parse("url", url, config), parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
    }

    @Override
    public Inspection prepare(Holder holder) throws TargetException {
        return inspect(holder, false);
    }

    @Override
    public Inspection prepareAdoption(Holder holder) throws TargetException {
        return inspect(holder, true);
    }

    private Inspection inspect(Holder holder, boolean adopts) throws TargetException {
        return attempt(() -> {
            TableSession session = open(TableSession.NAME);
            ProgressRow.Contents found = session.progress().read().orElse(ProgressRow.Contents.NONE);
            Optional<TableLayout> layout = session.layout();
            List<SinkDef.Destination> relatives = Relatives.of(session, destination);
            if (layout.isPresent()) {
                layout.get().requireNoRulesBesideOwnKey();
                layout.get().requireUsable();
                TargetTable table = adopts
                        ? TargetTable.of(
                                TableAdapter.of(session, layout.get(), columns).adapt(), columns)
                        : TableSurvey.of(session, layout.get(), found, holder, columns, true)
                                .table();
                if ((adopts || found.isOfThisTable())
                        && (found.holder() == null || !holder.continues(found.holder()))) {
                    table.requireNoFormerKey();
                }
                // Only a claim adapts the table: the statement may yet be undone.
                session.connection().rollback();
            }
            requireNotes(session);
            if (layout.isEmpty()) {
                found = session.progress().lock().orElseThrow(ProgressRow::moved);
                var _ = TargetTable.of(requireTable(session), columns);
                session.connection().commit();
            }
            return new Inspection(
                    new SinkDef.Table(destination.server(), session.schema(), destination.name()),
                    found.holder(),
                    layout.isEmpty(),
                    relatives);
        });
    }

    @Override
    public void noteAdoption(long epoch) throws TargetException {
        var _ = attempt(() -> {
            new Adoption(open(TableSession.NAME), columns).note(epoch);
            return true;
        });
    }

    @Override
    public void rehearse() throws TargetException {
        var _ = attempt(() -> open(TableSession.NAME));
    }

    @Override
    public Claim claim(Holder holder, Permit permit) throws TargetException {
        return attempt(() -> {
            TableSession session = open(TableSession.nameOf(destination, holder));
            permit.require();
            session.endSessionsUpTo(destination, holder);
            // Only the second reading decides. The first spares an outranked holder from making anything.
            Holder last =
                    session.progress().read().orElse(ProgressRow.Contents.NONE).holder();
            if (last == null || !last.outranks(holder)) {
                requireNotes(session);
                last = session.progress().lock().orElseThrow(ProgressRow::moved).holder();
            }
            if (last != null && last.outranks(holder)) {
                session.connection().rollback();
                return new Outranked(last);
            }
            return grant(session, holder, permit);
        });
    }

    private Granted grant(TableSession session, Holder holder, Permit permit) throws SQLException, TargetException {
        TableSurvey survey = surveyForClaim(session, holder, permit);
        ProgressRow.Contents found = session.progress().read().orElseThrow(ProgressRow::moved);
        boolean isShown = survey.shown() != null;
        boolean ownsRows = isShown || survey.hasRows();
        // An empty table gets its guard with its rows.
        TargetTable table = ownsRows ? guarded(session, survey.table(), survey.writtenKey()) : survey.table();
        Staged begun = found.holder() != null && holder.continues(found.holder()) ? found.staged() : null;
        Staged staged =
                begun != null && session.patiently(() -> session.staging().holds(table, begun.rows())) ? begun : null;
        session.progress().claim(holder, table.layout(), ownsRows, isShown, staged != null);
        if (staged == null) {
            session.staging().drop();
        }
        watchAddress(session);
        session.connection().commit(permit);
        stagedRows = staged == null ? 0 : staged.rows();
        keep(new Claimed(session, table, holder, permit));
        return new Granted(
                survey.shown(),
                staged,
                table.keyIndex().enforcesKey() || !table.keyIndex().exists());
    }

    private TableSurvey surveyForClaim(TableSession session, Holder holder, Permit permit)
            throws SQLException, TargetException {
        TableLayout layout = requireTable(session);
        layout.requireUsable();
        ProgressRow.Contents found = session.progress().read().orElseThrow(ProgressRow::moved);
        Adoption adoption = new Adoption(session, columns);
        boolean adopts = adoption.awaits(holder);
        boolean retypes = (adopts || found.isOfThisTable())
                && TableAdapter.of(session, layout, columns).retypes();
        if (retypes) {
            OlderReaders.outlast(session, found, permit);
        }
        TableSurvey survey = adopts && session.patiently(() -> adoption.take(layout))
                ? session.patiently(() -> TableSurvey.adopting(session, layout, found, holder, columns))
                : TableSurvey.of(session, layout, found, holder, columns, true);
        if (!retypes
                || survey.table().layout().storage() == layout.storage()
                || !FrozenRows.suit(survey.table(), session)) {
            return survey;
        }
        return session.patiently(() -> {
            // The server checks each row anew, which an old one may fail.
            var _ = session.connection().isAccepted(() -> FrozenRows.refill(survey.table(), session));
            return survey.with(TargetTable.of(session.layout().orElseThrow(ProgressRow::moved), columns));
        });
    }

    private void watchAddress(TableSession session) throws SQLException {
        AddressWatch watch = session.connection()
                .watchAddress(
                        destination.server(),
                        () -> new TargetConnection(destination.server(), config, TableSession.NAME, patience),
                        () -> hasMoved = true);
        addressWatch = watch;
        if (isClosed) {
            watch.close();
        }
    }

    /** The table as it is with its guard. */
    private TargetTable guarded(TableSession session, TargetTable table, List<String> writtenKey)
            throws SQLException, TargetException {
        if (!session.guard().install(table, writtenKey)) {
            return table;
        }
        // Whoever else had altered it would pass unseen with the new fingerprint.
        TableLayout layout = session.layout().orElseThrow(ProgressRow::moved);
        if (layout.storage() != table.layout().storage()) {
            throw ProgressRow.moved();
        }
        return TargetTable.of(layout, columns);
    }

    @Override
    public void commit(KeyedChanges changes, ViewVersion version) throws TargetException {
        transact(claim -> {
            TableSession session = claim.session();
            ChangeWriter writer = new ChangeWriter(
                    session,
                    claim.table(),
                    types,
                    session.progress().advance(version, claim.table().layout()));
            try {
                changes.<SQLException>forEach(writer::add);
                writer.finish(version);
            } catch (SQLException e) {
                if (SqlState.PROGRAM_LIMIT_EXCEEDED.code().equals(e.getSQLState())
                        && claim.table().keyIndex().mayBecomeHashed()) {
                    throw new TargetException(TargetException.Kind.DIVERGED, "a key may be too long for its index");
                }
                throw e;
            }
            withholdFrontierIfUnequal(session);
        });
    }

    @Override
    public void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException {
        transact(claim -> {
            TableSession session = claim.session();
            // A crash empties the staging table in any case.
            session.connection().execute("SET LOCAL synchronous_commit = off");
            session.progress().stage(progress, claim.table().layout());
            if (isFirst) {
                session.staging().create(claim.table());
            }
            session.staging().add(rows, claim.table());
            stagedRows = progress.rows();
        });
    }

    @Override
    public void publish(ViewVersion version) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        keep(attempt(() -> claim.session().patiently(() -> publish(claim, version))));
    }

    private Claimed publish(Claimed claim, ViewVersion version) throws SQLException, TargetException {
        TableSession session = claim.session();
        TableSurvey survey = beginPublishing(claim);
        Digest staged = session.staging().digest(survey.table(), stagedRows);
        TargetTable table = survey.table();
        String isWritten = session.keys().has(Digest.hashOf(survey.writtenKey()));
        String retyped =
                TableAdapter.of(session, table.layout(), columns).doubtfulKey().orElse(null);
        if (retyped != null && session.connection().hasRows(session.staging().surplus(table, isWritten))) {
            throw TargetException.refusal("its key's column " + Session.identifier(retyped)
                    + " has another type in the view, which lacks some of its keys. Convert those by ALTER TABLE ... USING, or"
                    + " do without their rows. Then run ALTER SINK ... ADOPT");
        }
        if (survey.mayBeChanged() && !isIntact(session, table.layout())) {
            UndoneRows.keep(session, session.staging().outdated(table, isWritten));
        }
        session.progress().run(session.progress().advance(version, claim.table().layout()));
        var _ = session.guard().install(table, TargetTable.keyNames(columns));
        stray = session.staging().publish(survey, isWritten, staged).orElse(null);
        withholdFrontierIfUnequal(session);
        session.keys().replace(table.keyHash(), session.staging().quoted() + " t");
        session.digests().replace(table, staged, version.moment());
        session.staging().drop();
        TargetTable indexed = TargetTable.of(session.layout().orElseThrow(ProgressRow::moved), columns);
        session.connection().commit(claim.permit());
        return new Claimed(session, indexed, claim.holder(), claim.permit());
    }

    private static boolean isIntact(TableSession session, TableLayout layout) throws SQLException, TargetException {
        ProgressRow.Contents found = session.progress().read().orElseThrow(ProgressRow::moved);
        return new TableRecords(session, layout, found, session.digests().read().orElse(null)).isIntact();
    }

    private void withholdFrontierIfUnequal(TableSession session) throws SQLException, TargetException {
        if (stray != null) {
            session.progress().forgetFrontier();
        }
    }

    @Override
    public Optional<String> strays() {
        return Optional.ofNullable(stray).map(StrayRow::refusal);
    }

    private TableSurvey beginPublishing(Claimed claim) throws SQLException, TargetException {
        TableSession session = claim.session();
        session.connection().execute(String.join("; ", claim.table().preamble()));
        session.progress().verify(claim.table().layout(), true);
        session.staging().prepareJoins();
        return TableSurvey.of(
                session,
                session.layout().orElseThrow(ProgressRow::moved),
                session.progress().read().orElseThrow(ProgressRow::moved),
                claim.holder(),
                columns,
                false);
    }

    @Override
    public void verify(boolean isLoaded) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        var _ = attempt(() -> {
            if (hasMoved) {
                throw new TargetException(TargetException.Kind.MOVED, "its address has come to lead to another server");
            }
            claim.session().progress().verify(claim.table().layout(), false);
            StrayRow left = stray;
            if (left != null && !left.isStillIn(claim.table(), claim.session().connection())) {
                throw TableAudit.changedByOthers();
            }
            if (isLoaded) {
                Check.notNull(audit, "the audit").poll();
            }
            claim.session().connection().commit();
            return true;
        });
    }

    @Override
    public RowBuilder addKey(RowReader row, RowBuilder out) {
        for (int column : columns.key()) {
            if (row.isNull(column) || isComparedAsText.get(column)) {
                out.addEncoded(row.data(), row.start(column), row.end(column) - row.start(column));
            } else {
                types.get(column).key(Datum.of(row, column)).addTo(out);
            }
        }
        return out;
    }

    @Override
    public void close() {
        isClosed = true;
        Optional.ofNullable(addressWatch).ifPresent(AddressWatch::close);
        Optional.ofNullable(audit).ifPresent(TableAudit::close);
        TargetConnection open = connection;
        if (open != null) {
            open.close(isInUse);
        }
    }

    private TableSession open(String sessionName) throws SQLException, TargetException {
        TargetConnection open = new TargetConnection(destination.server(), config, sessionName, patience);
        connection = open;
        if (isClosed) {
            open.close(false);
        }
        return TableSession.of(open, destination);
    }

    private static void requireNotes(TableSession session) throws SQLException {
        session.progress().require();
        session.digests().requireTable();
    }

    /** The lock on its progress keeps two from making it at once. */
    private TableLayout requireTable(TableSession session) throws SQLException, TargetException {
        Optional<TableLayout> layout = session.layout();
        if (layout.isPresent()) {
            return layout.get();
        }
        TargetTable.create(TargetTable.quoted(session.schema(), session.name()), columns, session.connection());
        session.progress().forgetTable();
        return session.layout().orElseThrow(ProgressRow::moved);
    }

    private void keep(Claimed claim) {
        claimed = claim;
        Optional.ofNullable(audit).ifPresent(TableAudit::close);
        audit = new TableAudit(
                claim.session(),
                destination,
                claim.table(),
                stray != null,
                () -> new TargetConnection(
                        destination.server(), config, TableSession.nameOf(destination, claim.holder()), patience));
    }

    private void transact(Body body) throws TargetException {
        Claimed claim = Check.notNull(claimed, "a claim");
        var _ = attempt(() -> {
            body.run(claim);
            claim.session().connection().commit(claim.permit());
            return true;
        });
    }

    private <T> T attempt(TableSession.Work<T> work) throws TargetException {
        isInUse = true;
        try {
            return work.run();
        } catch (SQLException e) {
            throw TargetConnection.failure(e);
        } finally {
            isInUse = false;
        }
    }
}
