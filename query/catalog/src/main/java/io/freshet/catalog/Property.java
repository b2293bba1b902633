package io.freshet.catalog;

import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.core.Frontier;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Something that the catalog knows of an object of any kind. It ends with that object. */
public sealed interface Property extends CatalogEntry {
    long object();

    /** Whether it holds what a statement said. The others are the catalog's own notes, which a new history starts without. */
    default boolean isDeclared() {
        return switch (this) {
            case Owner _,
                    Comment _,
                    Setting _,
                    DefaultGrant _,
                    Renounced _,
                    Departed _,
                    Expiry _,
                    Rollup _,
                    RollupQuery _ -> true;
            case Version _,
                    Naming _,
                    Passing _,
                    Contested _,
                    NamesVersion _,
                    FormerSource _,
                    Eras _,
                    MadeAgain _,
                    MadeIn _,
                    BirthRecord _,
                    UnfinishedRun _,
                    Backups _,
                    FormerNames _,
                    Spared _,
                    SwappedInput _,
                    Traded _ -> false;
        };
    }

    default boolean belongsIn(Catalog catalog) {
        return catalog.has(object());
    }

    /** How often clients have changed its definition. A view that is only planned again keeps its version. */
    @Tag(20)
    record Version(long object, long number) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.VERSION, object);
        }
    }

    /** Without one, an object belongs to the first user. */
    @Tag(21)
    record Owner(long object, long role) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.OWNER, object);
        }
    }

    /** On a column, or if that is empty on the object itself. */
    @Tag(22)
    record Comment(long object, String column, String text) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.COMMENT, object, column);
        }

        @Override
        public boolean belongsIn(Catalog catalog) {
            return catalog.has(object)
                    && (column.isEmpty()
                            || catalog.tableOfRelation(object).stream()
                                    .allMatch(table -> ColumnDef.indexOf(table.columns(), column) >= 0));
        }
    }

    /** What the sessions of a role, or of the database, start with. */
    @Tag(23)
    record Setting(long object, String name, String value) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.SETTING, object, name);
        }
    }

    /**
     * A privilege on each table and view that a role goes on to make.
     *
     * @param scope the schema that they are made in, or the database for any
     */
    @Tag(24)
    record DefaultGrant(long object, long scope, long grantee, Privilege privilege) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.DEFAULT_GRANT, object, scope + " " + grantee + " " + privilege);
        }

        @Override
        public boolean belongsIn(Catalog catalog) {
            return catalog.has(object) && catalog.has(scope) && catalog.has(grantee);
        }
    }

    /**
     * A table's rows are deleted once the time in one of their columns is this old.
     *
     * @param after an interval
     */
    @Tag(200)
    record Expiry(long object, int column, Datum after) implements Property {
        public static final String BY = "expire_by";
        public static final String AFTER = "expire_after";

        public static Optional<Expiry> of(long relation, Catalog catalog) {
            return Optional.ofNullable((Expiry) catalog.property(Kind.EXPIRY, relation, ""));
        }

        /** As a statement gives it. */
        public Map<String, String> options(TableDef table) {
            return Map.of(
                    BY,
                    table.columns().get(column).name(),
                    AFTER,
                    ValueType.of(SqlType.INTERVAL).format(after));
        }

        @Override
        public Key key() {
            return new Key(Kind.EXPIRY, object);
        }
    }

    /**
     * A table holds the totals of the rows that have expired from another. Its primary key is what they are grouped by.
     *
     * @param from the other's relation
     * @param where which of its rows count
     * @param values for each column, what one such row gives
     * @param merges for each column, how two of its values become one. They are columns 0 and 1.
     * @param sql the query, with the table's full name
     * @param timeZone what that was read in, if it matters
     */
    @Tag(201)
    record Rollup(
            long object,
            long from,
            Expr where,
            List<Expr> values,
            List<Expr> merges,
            String sql,
            @Nullable String timeZone)
            implements Property {
        public static Optional<Rollup> of(long relation, Catalog catalog) {
            return Optional.ofNullable((Rollup) catalog.property(Kind.ROLLUP, relation, ""));
        }

        public static Stream<Rollup> from(long relation, Catalog catalog) {
            return catalog.properties(Rollup.class).filter(rollup -> rollup.from == relation);
        }

        public boolean usesWholeRows() {
            return Stream.concat(Stream.of(where), values.stream()).anyMatch(ColumnUse::usesWholeRows);
        }

        public boolean reads(int column) {
            return Stream.concat(Stream.of(where), values.stream())
                    .anyMatch(each -> Exprs.columns(each).get(column));
        }

        @Override
        public Key key() {
            return new Key(Kind.ROLLUP, object);
        }
    }

    /** A {@link Rollup}'s query as it was bound, from which its text can be written again. Rollups from before version 8 have none. */
    @Since(8)
    @Tag(202)
    record RollupQuery(long object, ViewDef query) implements Property {
        public static Optional<RollupQuery> of(long relation, Catalog catalog) {
            return Optional.ofNullable((RollupQuery) catalog.property(Kind.ROLLUP_QUERY, relation, ""));
        }

        @Override
        public Key key() {
            return new Key(Kind.ROLLUP_QUERY, object);
        }
    }

    /** A privilege was revoked from the object's owner. On a role, it is the default for the relations that the role makes. */
    @Tag(97)
    record Renounced(long object, Privilege privilege) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.RENOUNCED, object, privilege.name());
        }
    }

    /**
     * Where in the log of moments a view took a name that another has had, or an inlined query was replaced. The log fills it in.
     *
     * @param heads no client has a later frontier of what the name meant before
     * @param floor the latest moment of its materialized views then
     * @param inherited the {@link #leastFrontier} of what the name meant just before, if that read all its sources. Otherwise null.
     */
    @Tag(25)
    record Naming(
            long object,
            @Nullable Frontier heads,
            @Nullable Frontier floor,
            @Nullable Frontier inherited) implements Property {
        public static Optional<Naming> of(long object, Catalog catalog) {
            return Optional.ofNullable((Naming) catalog.property(Kind.NAMING, object, ""));
        }

        /**
         * What the view must have reached to be shown, so that its name's frontier goes back on no source. Its own latest moment stands
         * still while one of its sources is away, so that will do only if the name's earlier view stood still too.
         */
        public Frontier leastFrontier(Catalog catalog) {
            // One that is past the heads is of an earlier source of that name.
            if (floor != null && heads != null && inherited != null && heads.covers(inherited)) {
                return floor.join(inherited.restrict(floor.sources()));
            }
            return heads == null
                    ? Frontier.EMPTY
                    : heads.restrict(floor == null ? catalog.storedSourcesOf(object) : floor.sources());
        }

        Naming without(String source) {
            return new Naming(
                    object,
                    heads == null ? null : heads.without(source),
                    floor == null ? null : floor.without(source),
                    inherited == null ? null : inherited.without(source));
        }

        @Override
        public Key key() {
            return new Key(Kind.NAMING, object);
        }
    }

    /**
     * Its name meant something else before this version of the catalog, and some gateway may still show that. Readers of the name wait
     * until the controller has ruled that out, and removed this.
     */
    @Tag(95)
    record Passing(long object, long version) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.PASSING, object);
        }
    }

    /**
     * In this version of the catalog, something with a namesake in another schema took this name or left it. It is like {@link Passing},
     * but holds up only a {@link NameSearch search} that some gateway may still end elsewhere.
     *
     * @param hidesTable whether that namesake is a built-in table, which a gateway uses without hearing from any shard
     */
    @Tag(98)
    record Contested(QualifiedName name, long version, boolean hidesTable) implements Property {
        static Key keyOf(QualifiedName name, boolean hidesTable) {
            return new Key(Kind.CONTESTED, hidesTable ? 1 : 0, name.toString());
        }

        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return keyOf(name, hidesTable);
        }
    }

    /** See {@link Catalog#namesVersion}. */
    @Tag(26)
    record NamesVersion(long version) implements Property {
        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.NAMES_VERSION, 0);
        }
    }

    /**
     * A source of this name was dropped. Its successor may be on a server with a shorter log, and so come to the same positions.
     *
     * @param droppedIn a version of the catalog
     * @param last the furthest position of any source that has had the name, or -1. The log fills it in.
     */
    @Tag(96)
    record FormerSource(String name, long droppedIn, long last) implements Property {
        public static Optional<FormerSource> named(String name, Catalog catalog) {
            return Optional.ofNullable((FormerSource) catalog.property(Kind.FORMER_SOURCE, 0, name));
        }

        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.FORMER_SOURCE, 0, name);
        }
    }

    /**
     * The stretches of time between whole restarts, each with a random id. Clients' frontiers name the one that they are from.
     *
     * @param ended the oldest first
     */
    @Tag(140)
    record Eras(List<Era> ended, long current) implements Property {
        private static final Eras FIRST = new Eras(List.of(), 0);
        private static final int KEPT = 32;

        /** One that has ended, with the furthest position of each source and of the time. */
        public record Era(long id, Frontier reached) {}

        public static Eras of(Catalog catalog) {
            return catalog.property(Kind.ERAS, 0, "") instanceof Eras known ? known : FIRST;
        }

        /** The era in which the sources came to this frontier, or the oldest that is kept. */
        public long idAt(Frontier frontier) {

            for (Era era : ended) {
                if (era.reached.hasAll(frontier.sources()) && era.reached.covers(frontier)) {
                    return era.id;
                }
            }
            return current;
        }

        public Eras endedAt(Frontier reached, long step) {
            List<Era> all = new ArrayList<>(ended);
            all.add(new Era(current, reached));
            return new Eras(List.copyOf(all.subList(Math.max(0, all.size() - KEPT), all.size())), current + step);
        }

        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.ERAS, 0);
        }
    }

    /**
     * A materialized view that has the name of one that was dropped.
     *
     * @param heads where the sources stood then. The log fills it in.
     */
    @Tag(142)
    record MadeAgain(long object, @Nullable Frontier heads) implements Property {
        public static Optional<MadeAgain> of(long relation, Catalog catalog) {
            return Optional.ofNullable((MadeAgain) catalog.property(Kind.MADE_AGAIN, relation, ""));
        }

        @Override
        public Key key() {
            return new Key(Kind.MADE_AGAIN, object);
        }
    }

    /**
     * See {@link Births}.
     *
     * @param object a role, or a plain view that has been replaced or whose owner has regained a right
     */
    @Tag(143)
    @Since(BirthRecord.SINCE)
    record BirthRecord(long object, List<Birth> births) implements Property {
        static final int SINCE = 8;

        /**
         * What began in one commit.
         *
         * @param of the plain views and groups that the role got, or the view itself
         * @param heads where the sources stood then. The log fills it in once nothing is awaited.
         */
        public record Birth(
                List<Long> of,
                @Nullable Frontier heads,
                @Nullable AwaitedRows awaited) {
            Birth at(Frontier present) {
                return heads == null && awaited == null ? new Birth(of, present, null) : this;
            }
        }

        /** Rows that were committed no later than this version of the catalog, and that the log of moments may have lacked then. */
        public record AwaitedRows(List<String> sources, long version) {}

        BirthRecord map(UnaryOperator<Birth> change) {
            return new BirthRecord(object, births.stream().map(change).toList());
        }

        @Override
        public boolean belongsIn(Catalog catalog) {
            return catalog.has(object) || catalog.kept.has(object);
        }

        @Override
        public Key key() {
            return new Key(Kind.BIRTHS, object);
        }
    }

    /** The {@linkplain Eras era} in which a materialized view was made, unless that is the first. */
    @Tag(141)
    record MadeIn(long object, long era) implements Property {
        public static long eraOf(long relation, Catalog catalog) {
            return catalog.property(Kind.MADE_IN, relation, "") instanceof MadeIn made ? made.era : 0;
        }

        @Override
        public Key key() {
            return new Key(Kind.MADE_IN, object);
        }
    }

    /**
     * A sink as it ran until it was stopped, dropped or started anew. A gateway removes this once no commit of that run can reach its target.
     * A stopped run stands for a dropped sink whose table has yet to lose its trigger.
     *
     * @param dropped the sink once it is dropped, and whatever the statement that dropped it may have named
     */
    @Tag(120)
    record UnfinishedRun(SinkDef run, List<CatalogObject> dropped) implements Property {

        public UnfinishedRun(SinkDef run) {
            this(run, List.of());
        }

        public static Stream<SinkDef> allIn(Catalog catalog) {
            return catalog.properties(UnfinishedRun.class).map(UnfinishedRun::run);
        }

        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.UNFINISHED_RUN, run.id(), Long.toString(run.epoch()));
        }
    }

    /**
     * The cluster's backups.
     *
     * @param series a random number that tells them from those of a cluster that was founded again from the same file
     * @param lastSecond when the latest had been read back, by the clock of the machine that took it, or 0
     */
    @Tag(250)
    @Since(Backups.SINCE)
    record Backups(long series, long lastSecond) implements Property {
        public static final int SINCE = 7;

        public static Optional<Backups> in(Catalog catalog) {
            return Optional.ofNullable((Backups) catalog.property(Kind.BACKUPS, 0, ""));
        }

        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.BACKUPS, 0);
        }
    }

    /** 64 of the bits that stand for the names which views have had. */
    @Tag(27)
    record FormerNames(int word, long bits) implements Property {
        @Override
        public long object() {
            return CatalogObject.DATABASE.id();
        }

        @Override
        public Key key() {
            return new Key(Kind.FORMER_NAMES, word);
        }
    }

    /** A mark that releases 0.4.0 and 0.4.1 gave the dependents of a swapped view. Only {@link SparedMarks} reads it. */
    @Tag(28)
    record Spared(long object, long twin) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.SPARED, object);
        }
    }

    /**
     * The object reads a view, but may have been made on an identical other, which a swap under release 0.4.0's rules took it from. See
     * {@link SwappedInputs}.
     *
     * @param isSure whether it was made before that swap, and so not on the view that it reads
     */
    @Tag(130)
    record SwappedInput(long object, long input, long other, boolean isSure) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.SWAPPED_INPUT, object, input + " " + other);
        }

        @Override
        public boolean belongsIn(Catalog catalog) {
            return catalog.has(object) && catalog.has(input) && catalog.has(other);
        }
    }

    /** A view has kept its name in place of a twin, and the two may yet trade back. See {@link Trades}. */
    @Tag(90)
    record Traded(long object, long twin) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.TRADED, object);
        }

        @Override
        public boolean belongsIn(Catalog catalog) {
            return catalog.has(object) && catalog.has(twin);
        }
    }

    /**
     * A table has left this PostgreSQL source. See {@link FirstGrants}.
     *
     * @param table its identity, or 0 if this stands for all of the database's tables up to the oid
     * @param database that of its {@link Upstream.Original original}, like the oid; empty if that is not known
     * @param lacked the default privileges that it didn't have, and those that have been made since
     * @param name null before version 7
     */
    @Tag(91)
    record Departed(
            long object,
            long table,
            String database,
            long oid,
            List<RoleChange.SetPrivileges> lacked,
            @Nullable String name)
            implements Property {
        @Override
        public Key key() {
            return new Key(Kind.DEPARTED, object, Long.toString(table));
        }
    }
}
