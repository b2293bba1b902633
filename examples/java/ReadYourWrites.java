import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.postgresql.PGConnection;

/** Opens a ticket, and sees it in a view on another connection. Its arguments are a JDBC URL and a queue. */
public class ReadYourWrites {
    void main(String[] args) throws SQLException {
        String commit = openTicket(args[0], args[1]);
        System.out.println(commit + " | " + args[1] + " " + countTickets(args[0], args[1], commit));
    }

    /** Gives the commit's position. It can go to any other client, say in a cookie. */
    String openTicket(String url, String queue) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO orders.tickets VALUES (?, ?)")) {
            insert.setLong(1, ThreadLocalRandom.current().nextLong());
            insert.setString(2, queue);
            insert.execute();
            return connection.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit");
        }
    }

    /** Waits until the view holds that commit, on whichever gateway. */
    long countTickets(String url, String queue, String commit) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement set =
                        connection.prepareStatement("SELECT set_config('freshet.min_frontier', ?, false)");
                PreparedStatement select =
                        connection.prepareStatement("SELECT tickets FROM open_tickets WHERE queue = ?")) {
            set.setString(1, commit);
            set.execute();
            select.setString(1, queue);
            ResultSet row = select.executeQuery();
            return row.next() ? row.getLong(1) : 0;
        }
    }
}
