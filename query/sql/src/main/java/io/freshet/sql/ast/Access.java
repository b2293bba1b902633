package io.freshet.sql.ast;

import io.freshet.catalog.access.Privilege;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about roles and what they may do. */
public sealed interface Access extends Statement.Unbound {
    /** What stands for CURRENT_USER where a role is named. No role can have this name. */
    String CURRENT_USER = "";

    /**
     * The attributes that were written; null where none was.
     *
     * @param password empty for PASSWORD NULL
     * @param groups the roles of IN ROLE
     */
    record Attributes(
            @Nullable Boolean login,
            @Nullable Boolean superuser,
            @Nullable String password,
            List<String> groups) {
        @Override
        public String toString() {
            return "a role's attributes";
        }
    }

    /** CREATE ROLE, or CREATE USER, which can log in unless it says otherwise. */
    record CreateRole(String name, boolean user, Attributes attributes) implements Access {}

    record AlterRole(String name, Attributes attributes) implements Access {}

    record DropRole(List<String> names, boolean ifExists) implements Access {}

    /** GRANT or REVOKE on some relations, and on all that some schemas hold now. */
    record Privileges(
            boolean grant, List<Privilege> privileges, List<Name> relations, List<String> schemas, List<String> roles)
            implements Access {}

    /** GRANT or REVOKE of membership in groups. */
    record Membership(boolean grant, List<String> groups, List<String> roles) implements Access {}

    /** GRANT or REVOKE on schemas, or on the database. */
    record OnObjects(
            boolean grant, List<Privilege> privileges, List<ObjectStatement.Target> objects, List<String> roles)
            implements Access {}

    /** ALTER DEFAULT PRIVILEGES, for what these owners make in these schemas, or with none in any. */
    record Defaults(
            List<String> owners, List<String> schemas, boolean grant, List<Privilege> privileges, List<String> roles)
            implements Access {}
}
