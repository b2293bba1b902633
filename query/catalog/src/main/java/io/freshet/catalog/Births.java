package io.freshet.catalog;

import io.freshet.catalog.Property.BirthRecord;
import io.freshet.catalog.Property.BirthRecord.Birth;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where among the positions a role came to read a plain view as it now is. The view's query could be run on older rows, and would then show
 * some that were hidden, mended or deleted before the role was let in.
 */
public final class Births {
    private final Catalog catalog;

    public Births(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The least frontier at which a role may be shown what a statement has found. */
    public Frontier least(List<Premise> names, long role) {
        Frontier least = Frontier.EMPTY;
        if (catalog.roles().isSuperuser(role)) {
            return least;
        }
        for (Premise name : names) {
            Long found = name.found().orElse(null);
            if (found != null && catalog.inlined(found).isPresent()) {
                for (long part : catalog.partsOf(found)) {
                    least = isPlainView(part) ? least.join(least(part, role)) : least;
                }
            }
        }
        return least;
    }

    /** Whether a statement has found a view or function that reads what the role may not. */
    public boolean hideRows(List<Premise> names, long role) {
        return names.stream().flatMap(name -> name.found().stream()).anyMatch(found -> hidesRows(found, role));
    }

    private boolean hidesRows(long object, long role) {
        return storedInputsOf(object).anyMatch(input -> !catalog.rights().mayRead(role, input));
    }

    private Frontier least(long view, long role) {
        if (!hidesRows(view, role)) {
            return Frontier.EMPTY;
        }
        Set<String> sources = catalog.storedSourcesOf(view);
        storedInputsOf(view)
                .forEach(input -> catalog.tableOfRelation(input).ifPresent(table -> sources.add(table.source())));
        Map<Long, Optional<Frontier>> known = new HashMap<>();
        return earliest(Stream.of(role, Roles.PUBLIC.id()).flatMap(holder -> rightSince(holder, view, known).stream()))
                .orElse(Frontier.EMPTY)
                .join(recorded(view, view))
                .restrict(sources);
    }

    private Optional<Frontier> rightSince(long role, long view, Map<Long, Optional<Frontier>> known) {
        if (!known.containsKey(role)) {
            List<Frontier> ways = new ArrayList<>();
            catalog.roles().find(role).ifPresent(holder -> {
                if (selects(holder, view)) {
                    ways.add(recorded(role, view));
                }
                for (long group : holder.groups()) {
                    rightSince(group, view, known).ifPresent(since -> ways.add(since.join(recorded(role, group))));
                }
            });
            known.put(role, earliest(ways.stream()));
        }
        return known.getOrDefault(role, Optional.empty());
    }

    private static Optional<Frontier> earliest(Stream<Frontier> heads) {
        return heads.reduce((a, b) -> a.covers(b) && a.hasAll(b.sources()) ? b : a);
    }

    private Frontier recorded(long object, long of) {
        for (Birth birth : birthsOf(object)) {
            if (birth.heads() != null && birth.of().contains(of)) {
                return birth.heads();
            }
        }
        return Frontier.EMPTY;
    }

    /** Whether some have yet to get their place. */
    public boolean areDue() {
        return catalog.properties(BirthRecord.class)
                .flatMap(each -> each.births().stream())
                .anyMatch(birth -> birth.heads() == null);
    }

    /** Ends a batch. A new view needs no birth of its own, since its grants are no older. */
    void record(Catalog before) {
        if (ClusterVersion.spoken() < BirthRecord.SINCE) {
            return;
        }
        for (InlinedDef view : catalog.inlined()) {
            if (before.inlined(view.id())
                            .filter(old -> old.query().edition() != view.query().edition())
                            .isPresent()
                    && mayHideRows(view.id())) {
                note(view.id(), List.of(view.id()), _ -> false);
            }
        }
        for (RoleDef role : catalog.roles().all()) {
            RoleDef old = before.roles().find(role.id()).orElseGet(() -> RoleDef.named(role.id(), role.name()));
            if (!role.equals(old)) {
                Stream<Long> views = role.grants().keySet().stream()
                        .filter(view -> selects(role, view) && !selects(old, view) && mayHideRows(view));
                Stream<Long> groups =
                        role.groups().stream().filter(group -> !old.groups().contains(group) && readsAPlainView(group));
                note(
                        role.id(),
                        Stream.concat(views, groups).sorted().toList(),
                        held -> selects(role, held) || role.groups().contains(held));
            }
        }
    }

    /** The source's positions say nothing of another that takes its name. */
    void forget(String source) {
        catalog.properties(BirthRecord.class)
                .toList()
                .forEach(each -> catalog.set(each.mapHeads(heads -> heads == null ? null : heads.without(source))));
    }

    private void note(long object, List<Long> born, Predicate<Long> isKept) {
        Set<Long> again = new HashSet<>(born);
        Stream<Birth> earlier = birthsOf(object).stream()
                .map(birth -> new Birth(
                        birth.of().stream()
                                .filter(isKept.and(id -> !again.contains(id)))
                                .toList(),
                        birth.heads()));
        BirthRecord all = new BirthRecord(
                object,
                Stream.concat(earlier, Stream.of(new Birth(born, null)))
                        .filter(birth -> !birth.of().isEmpty())
                        .toList());
        if (all.births().isEmpty()) {
            catalog.properties.remove(all.key());
        } else {
            catalog.set(all);
        }
    }

    private List<Birth> birthsOf(long object) {
        return catalog.property(CatalogEntry.Kind.BIRTHS, object, "") instanceof BirthRecord known
                ? known.births()
                : List.of();
    }

    private static boolean selects(RoleDef role, long relation) {
        return role.grants().getOrDefault(relation, List.of()).contains(Privilege.SELECT);
    }

    private boolean readsAPlainView(long role) {
        return catalog.inlined().stream().anyMatch(view -> catalog.roles().allows(role, Privilege.SELECT, view.id()));
    }

    private boolean isPlainView(long object) {
        return catalog.inlined(object).orElse(null) instanceof InlinedDef.PlainView;
    }

    private boolean mayHideRows(long object) {
        return isPlainView(object) && storedInputsOf(object).findAny().isPresent();
    }

    private Stream<Long> storedInputsOf(long view) {
        return catalog.partsOf(view).stream()
                .filter(part -> catalog.viewOfRelation(part).isPresent()
                        || catalog.tableOfRelation(part).isPresent());
    }
}
