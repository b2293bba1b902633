package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Has a server show chains of certificates, and asks libpq and Freshet about each. */
class ServerCertificatesTest {
    /** {@code new NAME ISSUER SUBJECT EXTENSION [OPTION...]} makes a key and a certificate. A leaf's file has its issuer's too. */
    private static final String CERTIFICATES = """
            set -e
            AUTHORITY=basicConstraints=critical,CA:true HERE=subjectAltName=IP:127.0.0.1
            PAST='-startdate 20200101000000Z -enddate 20210101000000Z'
            ca() { local by=$1; shift; openssl ca -batch -notext -config $by.conf -keyfile $by.key "$@"; }
            new() {
              : > $1.index
              printf '%s\\n' [ca] default_ca=c [c] database=$1.index certificate=$1.crt rand_serial=yes new_certs_dir=. default_md=sha256 \\
                default_days=2 default_crl_days=2 copy_extensions=copy unique_subject=no policy=p [p] > $1.conf
              openssl req -newkey ${KEY:-ec -pkeyopt ec_paramgen_curve:prime256v1} -nodes -keyout $1.key -subj $3 -addext $4 -out $1.csr
              ca $2 $([ $1 != $2 ] || echo -selfsign) -preserveDN -in $1.csr -out $1.crt "${@:5}"
            }
            leaf() { new "$@"; cat $2.crt >> $1.crt; }
            new root root /CN=root $AUTHORITY; new mid root /CN=mid $AUTHORITY; leaf good mid /CN=db $HERE
            new alone mid /CN=db $HERE
            new own own /CN=own $HERE; new ownOld ownOld /CN=ownOld $HERE $PAST
            new signer signer /CN=signer "$HERE -addext keyUsage=keyCertSign"
            new old old /CN=old $AUTHORITY $PAST; leaf underOld old /CN=db $HERE
            new midOld root /CN=midOld $AUTHORITY $PAST; leaf underMidOld midOld /CN=db $HERE
            new flat flat /CN=flat $AUTHORITY,pathlen:0; new deep flat /CN=deep $AUTHORITY; leaf tooDeep deep /CN=db $HERE
            new plain plain /CN=plain basicConstraints=CA:false; leaf underPlain plain /CN=db $HERE
            new bound bound /CN=bound "$AUTHORITY -addext nameConstraints=permitted;IP:10.0.0.0/255.0.0.0"; leaf outside bound /CN=db $HERE
            new mail root /CN=mail "$AUTHORITY -addext extendedKeyUsage=emailProtection"; leaf underMail mail /CN=db $HERE
            KEY=rsa:1024 new small small /CN=small $AUTHORITY; new underSmall small /CN=db $HERE
            leaf common mid /CN=127.0.0.1 subjectAltName=DNS:db; leaf elsewhere mid /CN=127.0.0.1 subjectAltName=IP:10.0.0.1
            leaf second mid /CN=db/CN=127.0.0.1 basicConstraints=CA:false; leaf partial mid /CN=db subjectAltName=DNS:*27.0.0.1
            cat root.crt mid.crt > bundle.crt; cat root.crt midOld.crt > stale.crt; cat old.crt root.crt > rolled.crt
            ca mid -gencrl -out mid.crl
            (ca root -gencrl; cat mid.crl) > none.crl
            ca root -revoke mid.crt; (ca root -gencrl; cat mid.crl) > midRevoked.crl
            mkdir empty""";

    private static final PostgresServer SERVER = PostgresServer.start();

    @TempDir
    @SuppressWarnings("NullAway.Init")
    static Path folder;

    private final ClusterConfig config = ClusterConfig.of(List.of());

    @BeforeAll
    static void makeCertificates() throws IOException, InterruptedException {
        assertThat(LibpqTlsTest.succeeds(folder, "bash", "-c", CERTIFICATES)).isTrue();
        SERVER.execute("postgres", "ALTER SYSTEM SET ssl = on");
    }

    @AfterAll
    static void stop() {
        SERVER.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            true, good, root,
            true, good, rolled,
            true, alone, bundle,
            true, good, bundle, sslcrl=~none.crl
            true, own, own,
            true, common, root,
            false, good, mid,
            false, good, bundle, sslcrl=~midRevoked.crl
            false, good, bundle, sslcrl=~mid.crl
            false, good, root, sslcrldir=~empty
            false, ownOld, ownOld,
            false, signer, signer,
            false, underOld, rolled,
            false, underMidOld, stale,
            false, tooDeep, flat,
            false, underPlain, plain,
            false, outside, bound,
            false, underMail, root,
            false, underSmall, small,
            false, elsewhere, root,
            false, second, root,
            false, partial, root,
            """)
    void freshetJudgesAsLibpqDoes(boolean trusted, String shown, String roots, String more) throws Exception {
        SERVER.stop("fast");
        SERVER.putFile("server.crt", Files.readString(folder.resolve(shown + ".crt")));
        SERVER.putFile("server.key", Files.readString(folder.resolve(shown + ".key")));
        SERVER.startAgain();
        String url = SERVER.url("postgres")
                + ("?sslmode=verify-full&sslrootcert=~" + roots + ".crt" + (more == null ? "" : "&" + more))
                        .replace("~", folder + "/");
        assertThat(LibpqTlsTest.succeeds(folder, PostgresPrograms.find("psql").toString(), "-Xwc", "SELECT", url))
                .as("libpq")
                .isEqualTo(trusted);
        assertThat(logsIn(url)).isEqualTo(trusted);
    }

    private boolean logsIn(String url) {
        try (Sessions sessions = new Sessions(config)) {
            sessions.open(Urls.parse("primary", url, config), Duration.ofSeconds(30));
            return true;
        } catch (SQLException _) {
            return false;
        }
    }
}
