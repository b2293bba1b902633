package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.ViewLocks;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.FunctionHeader;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.rel.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds CREATE VIEW and CREATE FUNCTION. */
final class InlinedBinder {
    private static final int MAX_PARAMETERS = 100;

    private final Context context;
    private final Catalog catalog;
    private final Names names;
    private final DefinitionBinder definitions;

    InlinedBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.names = new Names(context);
        this.definitions = new DefinitionBinder(context);
    }

    Bound view(Statement.CreatePlainView create) {
        QualifiedName name = names.forCreation(create.name());
        CatalogObject replaced = create.orReplace() ? names.relation(name).orElse(null) : null;
        if (replaced != null && replaced.kind() != ObjectKind.VIEW) {
            throw Names.wrongKind(replaced, ObjectKind.VIEW);
        }
        long id = idOf(replaced);
        Optional<Bound> first = definitions.tradingBack("CREATE VIEW");
        if (first.isPresent()) {
            return first.get();
        }
        context.text = new BoundText(null, context.inlining.spansOf(create.text()));
        Input rows = context.inlining.within(
                id,
                name,
                create.text(),
                query -> new QueryBinder(context)
                        .bind(query, Scope.root(Clause.FROM))
                        .toInput(context, null));
        if (!context.resolver.parameterTypes().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a view can have no parameters");
        }
        List<ColumnDef> columns = DefinitionBinder.columns(rows.names().fields(), create.columns());
        if (replaced != null) {
            List<ColumnDef> stored = catalog.columnsOf(id);
            boolean keepsTypes = Collections.indexOfSubList(ColumnDef.types(columns), ColumnDef.types(stored)) == 0;
            requireKept(keepsTypes ? stored : presentColumns(id), columns);
        }
        InlinedQuery query = stored(
                create.text(),
                rows.rel().toPlan(),
                !Lists.map(columns, ColumnDef::name)
                        .equals(Field.names(rows.names().fields())));
        InlinedDef view = new InlinedDef.PlainView(id, name, columns, query, create.asInvoker());
        if (replaced != null) {
            return definitions.restate("CREATE VIEW", id, replacement(view));
        }
        return definitions.build(
                "CREATE VIEW",
                catalog.kept()
                        .adoptableBy(view, name)
                        .map(definitions::adopting)
                        .orElseGet(() -> names.creation(new CatalogChange.DefineInlined(view), id, name.schema())));
    }

    /** What a view's query gives today. An upgrade may have changed a column's collation or length since it was stored. */
    private List<ColumnDef> presentColumns(long id) {
        InlinedDef.PlainView view = (InlinedDef.PlainView) catalog.inlined(id).orElseThrow();
        try {
            return Context.bind(
                    context.environment,
                    List.of(),
                    0,
                    alone -> Lists.map(new PlainViews(alone).scan(view).names().fields(), Field::toColumn));
        } catch (SqlException _) {
            return view.columns();
        }
    }

    /** As in PostgreSQL, a view can only gain columns, at its end. */
    private static void requireKept(List<ColumnDef> old, List<ColumnDef> columns) {
        for (int i = 0; i < old.size(); i++) {
            ColumnDef was = old.get(i);
            String refusal = i >= columns.size()
                    ? "cannot drop columns from view"
                    : !was.name().equals(columns.get(i).name())
                            ? "cannot change name of view column \"" + was.name() + "\" to \""
                                    + columns.get(i).name() + "\""
                            : !was.type().equals(columns.get(i).type())
                                    ? "cannot change data type of view column \"" + was.name() + "\" from " + was.type()
                                            + " to " + columns.get(i).type()
                                    : null;
            if (refusal != null) {
                throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, refusal);
            }
        }
    }

    Bound function(Statement.CreateFunction create) {
        QualifiedName name = names.forCreation(create.name());
        FunctionHeader header = create.header();
        List<ColumnDef> parameters = Lists.map(header.parameters(), this::declared);
        List<ColumnDef> results = Lists.map(header.results(), this::declared);
        checkParameters(parameters);
        InlinedDef.Function replaced = catalog.functions(name).stream()
                .filter(other -> create.orReplace() && other.signature().equals(ColumnDef.types(parameters)))
                .findFirst()
                .orElse(null);
        long id = idOf(replaced == null ? null : catalog.object(replaced.id()).orElseThrow());
        if (replaced != null && !(replaced.columns().equals(results) && replaced.returnsSet() == header.returnsSet())) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function");
        }
        for (int i = 0; replaced != null && i < parameters.size(); i++) {
            String was = replaced.parameters().get(i).name();
            if (!was.isEmpty() && !was.equals(parameters.get(i).name())) {
                throw new SqlException(
                        SqlState.INVALID_FUNCTION_DEFINITION, "cannot change name of input parameter \"" + was + "\"");
            }
        }
        if (replaced != null && defaultsIn(parameters) < defaultsIn(replaced.parameters())) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION, "cannot remove parameter defaults from existing function");
        }
        List<Expr> arguments = placeholdersFor(parameters);
        context.text = new BoundText(null, create.quoted() ? null : context.inlining.spansOf(create.text()));
        Selection body = context.inlining.within(
                id,
                name,
                create.text(),
                query -> FunctionCalls.bindBody(context, query, name.name(), parameters, arguments, results));
        context.text.fixesTime &= !create.quoted();
        InlinedDef function = new InlinedDef.Function(
                id,
                name,
                name.name(),
                parameters,
                results,
                header.returnsSet(),
                header.strict(),
                create.quoted(),
                header.text(),
                stored(create.text(), body.toInput(context, null).rel().toPlan(), false));
        return definitions.restate(
                "CREATE FUNCTION",
                id,
                replaced == null
                        ? Lists.concat(List.of(new CatalogChange.DefineInlined(function)), names.ownership(id))
                        : replacement(function));
    }

    static List<Expr> placeholdersFor(List<ColumnDef> parameters) {
        return IntStream.range(0, parameters.size())
                .<Expr>mapToObj(i -> new Expr.Param(i, parameters.get(i).type()))
                .toList();
    }

    private ColumnDef declared(Statement.Column column) {
        return declared(column, new Context(context));
    }

    /** A function's types have no modifiers. */
    static ColumnDef declared(Statement.Column column, Context constants) {
        constants.storeIn("a default");
        SqlType type = constants.databases.type(column.type()).withoutModifier();
        if (!SqlType.isNamed(column.type().name()) || type.kind() == TypeKind.UNKNOWN) {
            throw SqlException.unsupported("a function that takes or gives type " + type);
        }
        return new ColumnDef(
                column.name(),
                type,
                false,
                column.defaultValue() == null
                        ? null
                        : constants.resolver.assign(
                                new ExpressionBinder(constants, Scope.root(Clause.DEFAULT)).bind(column.defaultValue()),
                                type,
                                column.name()));
    }

    private static void checkParameters(List<ColumnDef> parameters) {
        List<String> named = parameters.stream()
                .map(ColumnDef::name)
                .filter(name -> !name.isEmpty())
                .toList();
        String refusal = parameters.size() > MAX_PARAMETERS
                ? "functions cannot have more than " + MAX_PARAMETERS + " arguments"
                : Set.copyOf(named).size() < named.size()
                        ? "a parameter name is used more than once"
                        : defaultsIn(parameters.subList(0, parameters.size() - defaultsIn(parameters))) > 0
                                ? "input parameters after one with a default value must also have defaults"
                                : null;
        if (refusal != null) {
            throw new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, refusal);
        }
    }

    private static int defaultsIn(List<ColumnDef> parameters) {
        return (int) parameters.stream()
                .filter(parameter -> parameter.defaultValue() != null)
                .count();
    }

    private long idOf(@Nullable CatalogObject replaced) {
        if (replaced == null) {
            return definitions.newId();
        }
        names.requireOwner(replaced);
        context.readDefinition(replaced.id(), replaced.toString());
        return replaced.id();
    }

    private InlinedQuery stored(String sql, Plan plan, boolean renamesColumns) {
        // A query is bound into other statements without regard to how often it runs.
        if (context.effects.kinds().contains(Effect.ACTS)
                || context.sessionCalls().stream().anyMatch(call -> call.name().equals(SessionCall.ON_DEMAND))) {
            throw SqlException.unsupported(
                    "a function of the session that acts, or takes a column, in a view or function");
        }

        definitions.requireReadable(plan);
        return new InlinedQuery(
                definitions.newId(),
                sql,
                context.text.wording(context.inlining, renamesColumns),
                KnownEnums.withCasts(context.text.references(plan), context.databases.namedEnums()),
                ColumnUse.usesWholeRows(plan),
                context.environment.zone(),
                context.environment.nowMicros());
    }

    /** The materialized views that hold the old query are replaced with it. Stating the present definition again does nothing. */
    private List<CatalogChange> replacement(InlinedDef next) {
        InlinedDef present = catalog.inlined(next.id()).orElseThrow();
        InlinedQuery old = present.query();
        catalog.replacements().requireSwitchedTo(old.edition());
        if (next.with(next.name(), old).equals(present) && present.isWrittenAs(next)) {
            return following(next, catalog);
        }
        context.premises.add(Premise.HasNoOtherUsers.before(next, catalog));
        CatalogChange change = new CatalogChange.DefineInlined(next);
        Catalog changed = catalog.apply(change);
        return Lists.concat(List.of(change), following(next, changed));
    }

    /** The requests that bring its users up to date, and that the statement waits for. */
    private List<CatalogChange> following(InlinedDef used, Catalog changed) {
        List<ViewDef> users = Replanner.usersOf(used.id(), changed, context.environment.newIds());
        Set<Long> editions = OutdatedViews.editionsIn(changed);
        for (ViewDef coming : changed.replacements().requested()) {
            if (OutdatedViews.holdsReplacedQueries(coming, editions)
                    && OutdatedViews.inlines(coming, used.id(), changed)
                    && users.stream().noneMatch(user -> user.relation() == coming.relation())) {
                throw ViewLocks.refusal();
            }
        }
        return Lists.map(users, definitions::replanning);
    }
}
