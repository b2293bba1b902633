package io.freshet.gateway.transaction;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.ObjectKind;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.ast.Statement;
import java.util.HashSet;
import java.util.Set;

/** What a transaction's statements have named in a way that drops sinks. One that finds nothing may be repeating one that ended in doubt. */
public final class DroppedNames {
    private record Named(ObjectKind kind, Name name) {}

    private final Set<Named> names = new HashSet<>();

    DroppedNames() {}

    /** Notes a statement that the role of this name runs. */
    public void note(Statement statement, String user) {
        switch (statement) {
            case ObjectStatement.Drop drop ->
                drop.targets().stream()
                        .filter(target -> drop.cascade() || target.kind() == ObjectKind.SINK)
                        .forEach(target -> names.add(new Named(target.kind(), target.name())));
            case ObjectStatement.Owned owned
            when owned.heir() == null ->
                owned.roles()
                        .forEach(role -> names.add(new Named(
                                ObjectKind.ROLE, new Name(null, role.equals(Access.CURRENT_USER) ? user : role))));
            case SourceStatement(String source, SourceStatement.Drop drop)
            when drop.cascade() -> names.add(new Named(ObjectKind.SOURCE, new Name(null, source)));
            case Statement.AlterTable alter
            when alter.alterations().stream()
                    .anyMatch(each -> each instanceof Statement.DropColumn drop && drop.cascade()) ->
                names.add(new Named(ObjectKind.TABLE, alter.name()));
            default -> {}
        }
    }

    boolean isEmpty() {
        return names.isEmpty();
    }

    /** A name without a schema may have meant any. */
    boolean mayMean(CatalogObject object) {
        return names.contains(new Named(object.kind(), new Name(null, object.name())))
                || names.contains(new Named(object.kind(), new Name(object.schema(), object.name())));
    }
}
