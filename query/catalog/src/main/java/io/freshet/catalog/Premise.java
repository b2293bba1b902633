package io.freshet.catalog;

import io.freshet.catalog.access.Need;
import io.freshet.core.codec.Tag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Something that a statement has read in the catalog. It goes before the statement's changes, which commit only if it still holds. */
public sealed interface Premise extends CatalogChange
        permits Premise.NameMeans,
                Premise.SchemaMeans,
                Premise.RoleMeans,
                Premise.AtVersion,
                Premise.HasDefinition,
                Premise.KnowsDependents,
                Premise.Allowed,
                Premise.Owns,
                Premise.HasProperty,
                Premise.HasNoDependents,
                Premise.IsKept,
                Premise.HasNoOtherUsers,
                Premise.FoundNothingNamed,
                EarlierGuard {
    boolean holdsIn(Catalog catalog);

    /** What has changed if it doesn't hold. */
    String subject();

    /** The relation or function that the statement found, if this is about one. */
    default Optional<Long> found() {
        return switch (this) {
            case NameMeans name -> Optional.ofNullable(name.object);
            case AtVersion version -> Optional.of(version.object);
            default -> Optional.empty();
        };
    }

    /** Where that came to stand for other rows than its name had before, if it has. */
    default Optional<Property.Naming> namingIn(Catalog catalog) {
        return found().flatMap(object -> Property.Naming.of(object, catalog));
    }

    /** See {@link Property.Passing}. */
    default boolean isPassingIn(Catalog catalog) {
        return found().map(object -> catalog.property(CatalogEntry.Kind.PASSING, object, ""))
                .isPresent();
    }

    /** See {@link Property.Contested}. */
    default boolean isContestedIn(Catalog catalog) {
        return this instanceof NameMeans(QualifiedName name, Long object)
                && (catalog.properties.containsKey(Property.Contested.keyOf(name, false))
                        || (object != null && catalog.properties.containsKey(Property.Contested.keyOf(name, true))));
    }

    /** Fails with 40001 unless it holds. */
    default void require(Catalog catalog) {
        if (!holdsIn(catalog)) {
            throw CatalogEdit.changedMeanwhile(subject());
        }
    }

    /** The name is that of this table, view or index, or with null of none. */
    @Tag(50)
    record NameMeans(QualifiedName name, @Nullable Long object) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.relationNamed(name).equals(Optional.ofNullable(object));
        }

        @Override
        public String subject() {
            return name.toString();
        }
    }

    @Tag(51)
    record SchemaMeans(String name, @Nullable Long schema) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.schemaNamed(name).equals(Optional.ofNullable(schema));
        }

        @Override
        public String subject() {
            return "schema " + name;
        }
    }

    @Tag(52)
    record RoleMeans(String name, long role) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.roles()
                    .find(name)
                    .filter(found -> found.id() == role)
                    .isPresent();
        }

        @Override
        public String subject() {
            return "role " + name;
        }
    }

    /** The object exists, at this {@link Property.Version}. */
    @Tag(53)
    record AtVersion(long object, long version, String subject) implements Premise {
        public static AtVersion of(long object, String subject, Catalog catalog) {
            return new AtVersion(object, catalog.versionOf(object), subject);
        }

        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.has(object) && catalog.versionOf(object) == version;
        }
    }

    /** The view has this very plan, from which the statement has made another. */
    @Tag(41)
    record HasDefinition(long id, String name) implements Premise {
        public HasDefinition(ViewDef view) {
            this(view.id(), view.name());
        }

        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.view(name).filter(view -> view.id() == id).isPresent();
        }

        @Override
        public String subject() {
            return "materialized view " + name;
        }
    }

    /** A cascade has found all that depends on what it drops. Each drop checks that for itself, and so finds a conflict. */
    @Tag(54)
    record KnowsDependents() implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return true;
        }

        @Override
        public String subject() {
            return "what depends on it";
        }
    }

    /** A statement had nothing to do for want of these names, without their schemas. An earlier try of it may have taken them away. */
    @Tag(117)
    record FoundNothingNamed(List<String> names) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return true;
        }

        @Override
        public String subject() {
            return String.join(", ", names);
        }
    }

    @Tag(55)
    record Allowed(long role, Need need) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.rights().allows(role, need.privilege(), need.object());
        }

        @Override
        public String subject() {
            return "the role's privileges";
        }
    }

    @Tag(56)
    record Owns(long role, long object) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.rights().owns(role, object);
        }

        @Override
        public String subject() {
            return "what the role owns";
        }
    }

    /** The catalog has this property under the key, or with null none. It also holds once the property's object is gone. */
    @Tag(91)
    record HasProperty(CatalogEntry.Key key, @Nullable Property property) implements Premise {
        static HasProperty of(Property property) {
            return new HasProperty(property.key(), property);
        }

        @Override
        public boolean holdsIn(Catalog catalog) {
            Property found = catalog.properties.get(key);
            // Those of an object that this very batch has dropped are removed only at its end.
            return Objects.equals(found != null && found.belongsIn(catalog) ? found : null, property)
                    || (property != null && !catalog.has(property.object()));
        }

        @Override
        public String subject() {
            return "a view that was swapped";
        }
    }

    @Tag(92)
    record HasNoDependents(long view) implements Premise {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return Dependents.withSinks(view, catalog).isEmpty();
        }

        @Override
        public String subject() {
            return "what depends on a view that is swapped";
        }
    }

    /** This definition of a dropped view is there to be adopted. */
    @Tag(130)
    record IsKept(long object, long definition, String subject) implements Premise {
        public static IsKept of(KeptView kept) {
            return new IsKept(kept.object(), kept.definition(), kept.name().toString());
        }

        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.kept()
                    .of(object)
                    .filter(kept -> kept.definition() == definition
                            && kept.name().toString().equals(subject))
                    .isPresent();
        }
    }

    /** No materialized view but these has this edition of a plain view or function in its plan, or has asked for a plan that does. */
    @Tag(95)
    record HasNoOtherUsers(long edition, List<Long> relations, String subject) implements Premise {
        /** For the edition that this one replaces. If one of its own inputs comes to use it, that is refused as a cycle. */
        public static HasNoOtherUsers before(InlinedDef next, Catalog catalog) {
            long edition = catalog.inlined(next.id()).orElseThrow().query().edition();
            return new HasNoOtherUsers(
                    edition,
                    Stream.concat(
                                    usersOf(edition, catalog).stream(),
                                    next.query().inputs())
                            .toList(),
                    "what uses " + next.name());
        }

        @Override
        public boolean holdsIn(Catalog catalog) {
            return Set.copyOf(relations).containsAll(usersOf(edition, catalog));
        }

        private static List<Long> usersOf(long edition, Catalog catalog) {
            Map<Long, ViewDef> coming = new TreeMap<>();
            catalog.views().forEach(view -> coming.put(view.relation(), view));
            catalog.replacements().requested().forEach(view -> coming.put(view.relation(), view));
            coming.values().removeIf(view -> !view.words().editions().contains(edition));
            return List.copyOf(coming.keySet());
        }
    }
}
