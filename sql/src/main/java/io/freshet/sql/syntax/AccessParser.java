package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.access.Privilege;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.syntax.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** CREATE, ALTER and DROP ROLE, GRANT and REVOKE. */
final class AccessParser {
    private final Tokens in;

    AccessParser(Tokens in) {
        this.in = in;
    }

    boolean seesStatement() {
        return in.sees("grant")
                || in.sees("revoke")
                || ((in.sees("create") || in.sees("alter") || in.sees("drop"))
                        && (in.peek(1).is("role") || in.peek(1).is("user")));
    }

    Access statement() {
        String verb = in.next().syntax();
        if (verb.equals("grant") || verb.equals("revoke")) {
            return grantOrRevoke(verb.equals("grant"));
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
                ? List.of(Privilege.values())
                : words.stream().map(AccessParser::privilege).toList();
        if (in.accept("all", "tables", "in", "schema")) {
            List<String> schemas = in.commaList(in::name);
            return new Access.Privileges(grant, privileges, List.of(), schemas, grantees(grant));
        }
        in.accept("table");
        List<Name> relations = in.commaList(in::qualifiedName);
        return new Access.Privileges(grant, privileges, relations, List.of(), grantees(grant));
    }

    /** Guides written for PostgreSQL grant what every role here has already. That is harmless, but it can't be revoked. */
    private Access entry(boolean grant, List<String> words) {
        boolean schema = in.next().is("schema");
        if (!grant || !words.equals(List.of(schema ? "usage" : "connect"))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "privileges on a schema or database can't be changed: every role may connect and use every schema");
        }
        List<String> names = in.commaList(in::name);
        return new Access.Privileges(true, List.of(), List.of(), schema ? names : List.of(), grantees(true));
    }

    private List<String> grantees(boolean grant) {
        in.expect(grant ? "to" : "from");
        List<String> roles = in.commaList(in::name);
        in.refuse("with", "grant", "option");
        in.refuse("with", "admin", "option");
        if (!grant) {
            in.acceptAny("cascade", "restrict");
        }
        return roles;
    }

    private static Privilege privilege(String word) {
        return Stream.of(Privilege.values())
                .filter(privilege -> privilege.name().equalsIgnoreCase(word))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("the privilege " + word.toUpperCase(Locale.ROOT)));
    }
}
