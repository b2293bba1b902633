package io.freshet.sql.syntax;

import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** CREATE, ALTER and DROP ROLE, GRANT and REVOKE. */
final class AccessParser {
    private final Tokens in;

    AccessParser(Tokens in) {
        this.in = in;
    }

    boolean seesStatement() {
        return in.sees("grant")
                || in.sees("revoke")
                || in.sees("alter", "default", "privileges")
                || ((in.sees("create") || in.sees("alter") || in.sees("drop"))
                        && (in.peek(1).is("role") || in.peek(1).is("user")));
    }

    Access statement() {
        String verb = in.next().syntax();
        if (verb.equals("grant") || verb.equals("revoke")) {
            return grantOrRevoke(verb.equals("grant"));
        }
        if (in.accept("default", "privileges")) {
            return defaults();
        }
        boolean user = in.next().is("user");
        if (verb.equals("drop")) {
            boolean ifExists = in.accept("if", "exists");
            return new Access.DropRole(in.commaList(in::name), ifExists);
        }
        String name = in.name();
        return verb.equals("create")
                ? new Access.CreateRole(name, user, attributes())
                : new Access.AlterRole(name, attributes());
    }

    private Access.Attributes attributes() {
        Boolean login = null;
        Boolean superuser = null;
        String password = null;
        List<String> groups = List.of();
        in.accept("with");
        while (in.sees(Kind.WORD)) {
            String word = in.next().syntax();
            switch (word) {
                case "login", "nologin" -> login = word.equals("login");
                case "superuser", "nosuperuser" -> superuser = word.equals("superuser");
                case "password" -> password = in.accept("null") ? "" : in.expect(Kind.STRING);
                case "in" -> {
                    in.expect("role");
                    groups = in.commaList(in::name);
                }
                // Every role is like this already.
                case "encrypted", "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
                default -> throw SqlException.unsupported("the role option " + word.toUpperCase(Locale.ROOT));
            }
        }
        return new Access.Attributes(login, superuser, password, groups);
    }

    private Access grantOrRevoke(boolean grant) {
        in.refuse("grant", "option");
        boolean all = in.accept("all");
        in.accept("privileges");
        List<String> words = all ? List.of() : in.commaList(in::label);
        if (in.sees("(")) {
            throw SqlException.unsupported("a privilege on columns");
        }
        if (!all && !in.sees("on")) {
            return new Access.Membership(grant, words, grantees(grant));
        }
        in.expect("on");
        if ((in.sees("schema") || in.sees("database")) && in.peek(1).isName()) {
            return entry(grant, words);
        }
        List<Privilege> privileges = all
                ? Privilege.ON_RELATIONS
                : words.stream().map(AccessParser::privilege).toList();
        if (in.accept("all", "tables", "in", "schema")) {
            List<String> schemas = in.commaList(in::name);
            return new Access.Privileges(grant, privileges, List.of(), schemas, grantees(grant));
        }
        in.accept("table");
        List<Name> relations = in.commaList(in::qualifiedName);
        return new Access.Privileges(grant, privileges, relations, List.of(), grantees(grant));
    }

    /** @param words none for ALL */
    private Access entry(boolean grant, List<String> words) {
        ObjectKind kind = in.next().is("schema") ? ObjectKind.SCHEMA : ObjectKind.DATABASE;
        List<Privilege> privileges = new ArrayList<>();
        for (String word :
                !words.isEmpty() ? words : List.of("create", kind == ObjectKind.SCHEMA ? "usage" : "connect")) {
            if (word.equals("create") || (word.equals("usage") && kind == ObjectKind.SCHEMA)) {
                privileges.add(word.equals("create") ? Privilege.CREATE : Privilege.USAGE);
            } else if (!word.equals("connect") || kind == ObjectKind.SCHEMA) {
                throw SqlException.unsupported("the privilege " + word.toUpperCase(Locale.ROOT) + " on a " + kind);
            } else if (!grant) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "CONNECT can't be revoked: use NOLOGIN");
            }
        }
        return new Access.OnObjects(
                grant,
                privileges,
                in.commaList(() -> new ObjectStatement.Target(kind, new Name(null, in.name()), null)),
                grantees(grant));
    }

    private Access defaults() {
        List<String> owners = List.of(Access.CURRENT_USER);
        List<String> schemas = List.of();
        while (!in.sees("grant") && !in.sees("revoke")) {
            if (in.accept("for", "role") || in.accept("for", "user")) {
                owners = in.commaList(in::role);
            } else {
                in.expect("in", "schema");
                schemas = in.commaList(in::name);
            }
        }
        boolean grant = in.next().is("grant");
        List<Privilege> privileges =
                in.accept("all") ? Privilege.ON_RELATIONS : in.commaList(() -> privilege(in.label()));
        in.accept("privileges");
        in.expect("on");
        if (!in.accept("tables")) {
            throw SqlException.unsupported("a default privilege on " + in.label());
        }
        return new Access.Defaults(owners, schemas, grant, privileges, grantees(grant));
    }

    private List<String> grantees(boolean grant) {
        in.expect(grant ? "to" : "from");
        List<String> roles = in.commaList(in::role);
        in.refuse("with", "grant", "option");
        in.refuse("with", "admin", "option");
        if (!grant) {
            in.acceptAny("cascade", "restrict");
        }
        return roles;
    }

    private static Privilege privilege(String word) {
        return Privilege.ON_RELATIONS.stream()
                .filter(privilege -> privilege.name().equalsIgnoreCase(word))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("the privilege " + word.toUpperCase(Locale.ROOT)));
    }
}
