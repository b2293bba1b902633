package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.locale.Collations;
import io.freshet.expr.resolve.Conventions;
import io.freshet.plan.Upstream;
import io.freshet.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the followed databases lend to one statement: their enums, collations and currency, as their columns show them. */
final class Databases {
    private final Catalog catalog;
    private final List<TypeDetail.Enumeration> writtenFor;
    /** The sources that the statement has been seen to read. */
    private final Set<String> read = new TreeSet<>();

    /** The enums that it has been seen to name. */
    private final List<TypeDetail.Enumeration> named = new ArrayList<>();

    Databases(Catalog catalog) {
        this(catalog, List.of());
    }

    /** @param writtenFor the enums as the statement knew them, if it is a view's that is being bound again */
    Databases(Catalog catalog, List<TypeDetail.Enumeration> writtenFor) {
        this.writtenFor = writtenFor;
        this.catalog = catalog;
    }

    void read(List<String> sources) {
        sources.stream().filter(source -> !source.equals(Frontier.TIME)).forEach(read::add);
    }

    /** How many sources the statement has been seen to read. */
    int count() {
        return read.size();
    }

    /** Whether the statement means what it would if it read nothing. */
    boolean lendNothing() {
        return conventions(null, _ -> null).equals(Conventions.PLAIN);
    }

    /** Whether what the statement reads has several default collations. */
    boolean disagree() {
        return read.stream().map(this::collationOf).distinct().count() > 1;
    }

    /** The {@link Conventions.Origins origin} of a column that is made from these sources. */
    @Nullable
    Collated originOf(Collection<String> sources) {
        return sources.stream().allMatch(Frontier.TIME::equals)
                ? null
                : Collated.meet(Conventions.Origins.IN_C, defaultOf(sources));
    }

    /** What the default collations of these sources agree on. C gives way to any other, and is null. */
    private @Nullable Collated defaultOf(Collection<String> sources) {
        Collated met = null;
        for (String source : sources) {
            Optional<Collation> own = collationOf(source);
            if (own.isPresent()) {
                met = Collated.meet(met, new Collated(own.get(), Collated.Strength.DEFAULT));
            }
        }
        return met;
    }

    private Optional<Collation> collationOf(String source) {
        return upstreamsOf(source)
                .flatMap(upstream -> Stream.ofNullable(upstream.collation()))
                .findFirst();
    }

    /** A statement has a database's currency if all that it reads agrees on that. */
    Conventions conventions(@Nullable String zone, Conventions.Origins origins) {
        Collated agreed = defaultOf(read);
        return new Conventions(
                zone,
                agreed == null ? null : agreed.collation(),
                shared(source -> typesOf(source)
                        .map(SqlType::detail)
                        .filter(TypeDetail.Currency.class::isInstance)
                        .map(TypeDetail.Currency.class::cast)),
                writtenFor,
                read.stream()
                        .flatMap(this::upstreamsOf)
                        .flatMap(upstream -> Stream.ofNullable(upstream.encoding()))
                        .findFirst()
                        .orElse(null),
                disagree() ? origins : null);
    }

    private Stream<Upstream> upstreamsOf(String source) {
        return catalog.followed(source).stream()
                .flatMap(_ -> catalog.tablesOf(source).stream())
                .flatMap(table -> Stream.ofNullable(table.upstream()));
    }

    private <T> @Nullable T shared(Function<String, Stream<T>> trait) {
        List<Optional<T>> found = read.stream()
                .map(source -> trait.apply(source).findFirst())
                .distinct()
                .toList();
        return found.size() == 1 ? found.getFirst().orElse(null) : null;
    }

    /** A type that is built in, or an enum by its name, under its own schema or its source's. */
    SqlType type(TypeName name) {
        if (SqlType.isNamed(name.name())) {
            return name.resolve();
        }
        List<SqlType> renamed = find((source, type) -> writtenFor.stream()
                .anyMatch(written -> written.isVersionOf(type.detail()) && isCalled(name, source, written)));
        List<SqlType> found = renamed.isEmpty()
                ? find((source, type) -> type.detail() instanceof TypeDetail.Named own && isCalled(name, source, own))
                : renamed;
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_ALIAS,
                    "type \"" + name.name() + "\" is ambiguous: write its source or its schema before it");
        }
        if (found.isEmpty()) {
            if (isRelation(name)) {
                throw SqlException.unsupported("the rows of " + name.name() + " as a type");
            }
            return name.resolve();
        }
        if (found.getFirst().detail() instanceof TypeDetail.Enumeration labels
                && named.stream().noneMatch(labels::isSameVersion)) {
            named.add(labels);
        }
        return name.array() ? found.getFirst().array() : found.getFirst();
    }

    private boolean isRelation(TypeName name) {
        return catalog.schemas().stream()
                .filter(schema ->
                        List.of(name.lastName(), schema + "." + name.lastName()).contains(name.name()))
                .anyMatch(schema -> catalog.relationNamed(new QualifiedName(schema, name.lastName()))
                        .isPresent());
    }

    /** What to call a followed database's type, if the name that it was written by no longer means it alone. */
    Optional<String> presentName(TypeName written, SqlType type) {
        if (SqlType.isNamed(written.name()) || !(type.scalar().detail() instanceof TypeDetail.Named own)) {
            return Optional.empty();
        }
        List<SqlType> namesakes = find(
                catalog.sources(),
                (source, other) -> other.detail() instanceof TypeDetail.Named each && isCalled(written, source, each));
        return namesakes.equals(List.of(type.scalar()))
                ? Optional.empty()
                : Stream.concat(
                                Stream.concat(read.stream(), catalog.sources().stream())
                                        .filter(source -> typesOf(source).anyMatch(type.scalar()::equals))
                                        .filter(source -> typesOf(source)
                                                .noneMatch(other -> other.detail() instanceof TypeDetail.Named each
                                                        && each.name().equals(own.name())
                                                        && !each.equals(own))),
                                Stream.of(own.schema()))
                        .findFirst()
                        .map(qualifier -> new QualifiedName(qualifier, own.name()).quoted());
    }

    /** Takes over the enums that an inlined query names. */
    void include(Databases inner) {
        inner.named.stream()
                .filter(labels -> named.stream().noneMatch(labels::isSameVersion))
                .toList()
                .forEach(named::add);
    }

    List<String> sources() {
        return List.copyOf(read);
    }

    List<TypeDetail.Enumeration> namedEnums() {
        return List.copyOf(named);
    }

    private static boolean isCalled(TypeName name, String source, TypeDetail.Named type) {
        return List.of(type.name(), type.schema() + "." + type.name(), source + "." + type.name())
                .contains(name.name());
    }

    /** A column's is taken first, since that has been checked against its server. */
    Collation collation(String name) {
        return find((_, type) -> type.collated() != null
                        && type.collated().strength() == Collated.Strength.IMPLICIT
                        && type.collation().name().equals(name))
                .stream()
                .map(SqlType::collation)
                .findFirst()
                .or(() -> Collations.named(name))
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_OBJECT, "collation \"" + name + "\" for encoding \"UTF8\" does not exist"));
    }

    /** Among the sources that are read, or else among all. */
    private List<SqlType> find(BiPredicate<String, SqlType> wanted) {
        List<SqlType> near = find(read, wanted);
        return near.isEmpty() ? find(catalog.sources(), wanted) : near;
    }

    private List<SqlType> find(Set<String> sources, BiPredicate<String, SqlType> wanted) {
        return sources.stream()
                .flatMap(source -> typesOf(source).filter(type -> wanted.test(source, type)))
                .distinct()
                .toList();
    }

    private Stream<SqlType> typesOf(String source) {
        return catalog.followed(source).isEmpty()
                ? Stream.empty()
                : catalog.tablesOf(source).stream()
                        .flatMap(table -> table.visibleColumns().stream())
                        .map(column -> column.type().scalar());
    }
}
