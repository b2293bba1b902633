package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.catalog.access.Need;
import io.freshet.core.ClusterVersion;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Query;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Computed;
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Lookups;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.bound.ResultOrigin;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.Subqueries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all the binders of one statement share. */
final class Context {
    /** Forms such as BETWEEN repeat an operand, so nesting them could grow an expression without bound. */
    private static final long MAX_REPEATED_NODES = 300_000;

    /** An operand this small may be repeated freely, as in a long IN list. */
    private static final int SMALL_OPERAND_NODES = 32;

    final Environment environment;

    /** Read before anything is bound. If it is raised meanwhile, a view counts as the earlier one's, and is planned again. */
    final int clusterVersion = ClusterVersion.spoken();

    final Resolver resolver;
    final Databases databases;
    final ColumnIds ids = new ColumnIds();
    final Subqueries subqueries = new Subqueries(ids);
    final ColumnNames names = new ColumnNames();
    /** Whether it matters which database each column comes from. */
    final boolean tracesOrigins;

    /** The OID of each system relation that the statement reads, by the scan's first column. */
    final Map<Expr, Long> tableOids = new HashMap<>();

    /** Those of the columns of the tables and views that the statement itself names. */
    final Map<Expr, ResultOrigin> origins = new HashMap<>();

    List<ResultOrigin> resultOrigins = List.of();

    final WholeRows rows = new WholeRows();
    final Effects effects = new Effects();
    final SettingUses settings = new SettingUses();
    final OwnRows ownRows = new OwnRows(this);
    final DeadBranches deadBranches = new DeadBranches(this);

    /** The sort keys that only keep the results of one outer row together. */
    final Set<Sort> separators = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The tables that have been looked up by name, by their ids. */
    final Map<Long, TableDef> namedTables = new LinkedHashMap<>();

    /** What the statement has read in the catalog. */
    final Set<Premise> premises = new LinkedHashSet<>();

    /** One for each SELECT with an ORDER BY or a set-returning result. */
    final IdentityHashMap<Query.Body, LastSort> lastSorts = new IdentityHashMap<>();

    /** The tables of WITH RECURSIVE lists that are being bound, innermost first. */
    final Deque<CommonTable> openTables = new ArrayDeque<>();

    /** The WITH queries that are known to be read more than once, and so are computed apart. */
    final Set<Query.CommonTable> readTwice;

    /** What the names meant before, while a view is bound again. */
    @Nullable
    References references;

    BoundText text = new BoundText(null);

    Transcript transcript = Transcript.NONE;

    /** See {@link StandIns}. */
    final Set<Expr> standIns = Collections.newSetFromMap(new IdentityHashMap<>());

    /** What {@code $1} and so on stand for, in a function's body. */
    @Nullable
    List<Expr> arguments;

    final Inlining inlining;

    /** The privileges that the text's own role needs, beyond those on what its plan scans. */
    final Set<Need> needs = new LinkedHashSet<>();

    /** Those that the statement's role needs for views that are read with its rights, however deep they lie. */
    final Set<Need> callersNeeds = new LinkedHashSet<>();

    /** The ids that are scanned for the text itself, and for plain views in it. */
    final Set<Long> scanned = new HashSet<>();

    /** Those that it reads, at any depth. */
    final Set<Long> plainViews = new HashSet<>();

    final Set<Long> lent = new HashSet<>();

    /** The names that have been looked for on the search path. */
    final Set<String> searched = new LinkedHashSet<>();

    private final int parameters;
    private final List<SessionCall> sessionCalls = new ArrayList<>();
    private final Map<SessionCall, Integer> catalogCalls = new HashMap<>();
    private @Nullable String storedIn;
    private long repeatedNodes;

    /** For a part of a statement that shares nothing with the rest. */
    Context(Context outer) {
        this(outer.environment, List.of(), 0, new Databases(outer.catalog()), outer.inlining, outer.readTwice);
    }

    private Context(
            Environment environment,
            List<SqlType> declared,
            int highestParameter,
            Databases databases,
            Inlining inlining,
            Set<Query.CommonTable> readTwice) {
        this.readTwice = readTwice;
        this.inlining = inlining;
        this.environment = environment;
        this.databases = databases;
        this.tracesOrigins = databases.disagree();
        this.resolver = new Resolver(declared, databases.conventions(environment.zone(), ids::defaultOf));
        this.resolver.readLiteralsIn(environment.literalZone());
        this.resolver.findNamesBy((value, type) -> new SystemCalls(this).toObjectName(value, type));
        this.resolver.reportTimesTo(() -> effects.add(Effect.READS_CLOCK), () -> text.fixesTime = true);
        this.parameters = Math.max(declared.size(), highestParameter);
    }

    /**
     * Binds a statement by the conventions of the databases that it reads. Which those are shows only once it is bound, so
     * it is bound again if they have any, or if it turns out to read a WITH query twice.
     */
    static <T> T bind(
            Environment environment, List<SqlType> declared, int highestParameter, Function<Context, T> binder) {
        return bind(
                environment,
                declared,
                highestParameter,
                new Databases(environment.catalog()),
                new Inlining(environment.role(), true),
                binder);
    }

    static <T> T bind(
            Environment environment,
            List<SqlType> declared,
            int highestParameter,
            Databases databases,
            Inlining inlining,
            Function<Context, T> binder) {
        Set<Query.CommonTable> readTwice = Collections.newSetFromMap(new IdentityHashMap<>());
        Supplier<T> attempt = () ->
                binder.apply(new Context(environment, declared, highestParameter, databases, inlining, readTwice));
        try {
            T bound = attempt.get();
            if (readTwice.isEmpty() && databases.lendNothing()) {
                return bound;
            }
        } catch (SqlException e) {
            if (databases.lendNothing()) {
                throw e;
            }
        }
        int known = readTwice.size() + databases.count();
        T bound = attempt.get();
        // An attempt that failed has not seen the whole statement.
        return readTwice.size() + databases.count() == known ? bound : attempt.get();
    }

    /** Whether the text is bound only to be written out, or to be compared with one that has been. */
    boolean restates() {
        return !transcript.equals(Transcript.NONE);
    }

    /** Binds a function's text in the midst of this one. */
    <T> T within(BoundText inner, @Nullable References meanings, Supplier<T> binder) {
        BoundText outerText = text;
        References outerReferences = references;
        text = inner;
        references = meanings;
        try {
            return binder.get();
        } finally {
            text = outerText;
            references = outerReferences;
        }
    }

    /** Whether what is bound in this scope may yet be grouped, or be part of an aggregate. See {@link WrittenCalls}. */
    boolean mayGroup(Scope scope) {
        Clause clause = scope.level().clause();
        return clause.seesGroups() || clause == Clause.GROUP_BY;
    }

    Catalog catalog() {
        return environment.catalog();
    }

    /** From here on, what is bound outlives the session, as part of "a view" or "a default". */
    void storeIn(String definition) {
        storedIn = definition;
        if (environment.nowMicros() != 0) {
            resolver.fixRelativeTimes(environment.nowMicros());
        }
        if (!definesView()) {
            resolver.leaveZoneOpen();
        }
    }

    boolean hasSession() {
        return storedIn == null;
    }

    /** Refuses something that only a session can supply, if a stored definition is being bound. */
    void requireSession(String construct) {
        if (storedIn != null) {
            throw SqlException.unsupported(construct + " in " + storedIn);
        }
    }

    boolean definesView() {
        return "a view".equals(storedIn);
    }

    Expr sessionCall(SessionCall call) {
        requireSession(call.name() + "()");
        int known = call.readsCatalog()
                ? catalogCalls.computeIfAbsent(call, _ -> sessionCalls.size())
                : sessionCalls.size();
        if (known == sessionCalls.size()) {
            sessionCalls.add(call);
        }
        return new Expr.Param(parameters + known, call.type());
    }

    /** Accounts for an operand that is about to be written out several times. */
    Expr repeated(Expr operand, int times) {
        long size = size(operand);
        if (size > SMALL_OPERAND_NODES) {
            repeatedNodes += size * times;
            if (repeatedNodes > MAX_REPEATED_NODES) {
                throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "expression is too complex");
            }
        }
        return operand;
    }

    private static long size(Expr expression) {
        long size = 1;
        for (Expr child : expression.children()) {
            size += size(child);
        }
        return size;
    }

    Expr collate(Expr value, String collation) {
        return resolver.collate(value, collation.equals("default") ? null : databases.collation(collation));
    }

    /** An array with the declared length or precision of what it is made of. Not in a materialized view, whose sinks need its types to stay. */
    Expr withModifierOf(SqlType source, Expr array) {
        return source.scalar().hasModifier() && hasSession()
                ? new Expr.Cast(
                        array,
                        source.scalar().array().with(array.type().scalar().collated()),
                        false)
                : array;
    }

    /** A value that will be sorted by. */
    Expr sortable(Expr value) {
        value.type().requireOrder();
        return comparable(value);
    }

    /** A value that will be grouped by. */
    Expr comparable(Expr value) {
        Expr settled = resolver.settle(value);
        settled.type().requireEquality();
        if (!settled.type().isComparable()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type " + settled.type());
        }
        return settled;
    }

    /** Notes that the statement depends on an object's definition, and not only on its name. */
    void readDefinition(long object, String description) {
        premises.add(Premise.AtVersion.of(object, description, catalog()));
    }

    List<CatalogChange> afterPremises(List<CatalogChange> changes) {
        return Lists.<CatalogChange>concat(premises(), changes);
    }

    Bound define(String tag, List<CatalogChange> changes, List<String> notices) {
        return new Bound.Define(
                tag, changes, notices, List.copyOf(namedTables.values()), databases.namedEnums(), premises());
    }

    Prepared prepared(Bound statement, Computed afterFirstRow) {
        // The calls in a definition are made when it is used.
        return new Prepared(
                statement,
                resolver.parameterTypes(),
                statement instanceof Bound.Define ? List.of() : sessionCalls(),
                afterFirstRow,
                lookups(),
                statement instanceof Bound.Select ? resultOrigins : List.of());
    }

    List<SessionCall> sessionCalls() {
        return List.copyOf(sessionCalls);
    }

    /** All that the text's own role needs to read a plan of it. */
    Stream<Need> needsOf(Plan plan) {
        return Stream.concat(needs.stream(), lookups().needsOf(plan));
    }

    private List<Premise> premises() {
        return Stream.concat(premises.stream(), inlining.versions.stream()).toList();
    }

    private Lookups lookups() {
        return new Lookups(
                premises(),
                Stream.concat(needs.stream(), callersNeeds.stream()).toList(),
                lent.stream().filter(id -> !scanned.contains(id)).collect(Collectors.toSet()),
                searched.isEmpty() ? null : environment.searchPath(),
                List.copyOf(searched),
                !inlining.views.isEmpty(),
                !inlining.versions.isEmpty(),
                effects.kinds());
    }
}
