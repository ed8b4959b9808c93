package cutline.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.security.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The command takes credentials and networks as AWS's tools do. Every service is a mock on loopback, behind TLS. */
class AwsSettingsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String ROLE = "arn:aws:iam::111122223333:role/backup";
    private static Certificates certificates;

    private MockAws aws;
    private Path home;
    private Cli cli;

    @BeforeAll
    static void makeCertificates() {
        certificates = Certificates.make(LAB.newFolder());
    }

    @BeforeEach
    void start() throws IOException {
        aws = LAB.closing(MockAws.withTls(certificates.pem("server")));
        home = LAB.newFolder();
        cli = LAB.cli()
                .with("HOME", home.toString())
                .with("AWS_CONFIG_FILE", home.resolve("config").toString())
                .with("AWS_SHARED_CREDENTIALS_FILE", home.resolve("credentials").toString())
                .with("AWS_EC2_METADATA_DISABLED", "true")
                .with("AWS_ENDPOINT_URL", aws.endpoint())
                .with("AWS_ENDPOINT_URL_STS", aws.endpoint())
                .with("AWS_ENDPOINT_URL_SSO", aws.endpoint())
                .with("AWS_ENDPOINT_URL_SSO_OIDC", aws.endpoint())
                .with("AWS_CA_BUNDLE", certificates.authority().toString());
        for (String unset : List.of(
                "AWS_ACCESS_KEY_ID",
                "AWS_REGION",
                "AWS_DEFAULT_REGION",
                "https_proxy",
                "HTTPS_PROXY",
                "no_proxy",
                "NO_PROXY")) {
            cli = cli.with(unset, "");
        }
    }

    @Test
    void aWebIdentityIsExchangedThroughTheProxyAndTheDefaultRegionSigns() throws IOException {
        TunnelProxy proxy = LAB.closing(new TunnelProxy(aws.port()));
        cli = withToken("pod-token").with("AWS_DEFAULT_REGION", "eu-west-2").with("HTTPS_PROXY", proxy.url());

        assertSignedBy("AssumeRoleWithWebIdentity eu-west-2");
        assertThat(aws.otherCalls())
                .singleElement()
                .satisfies(call -> assertThat(call.body()).contains("WebIdentityToken=pod-token", ROLE));
        assertThat(proxy.tunnels()).as("one to STS, and more to the store").isGreaterThan(1);
    }

    @Test
    void aWebIdentityThatFailsIsNamedAndNoOtherIsUsed() {
        Folders.write(home.resolve("credentials"), "[default]\naws_access_key_id=Host\naws_secret_access_key=s\n");
        cli = withToken(MockAws.EXPIRED_TOKEN);

        assertThat(list().err()).contains("no credentials from the web identity", "Token expired");
        assertThat(aws.bucketCalls()).isEmpty();
    }

    @Test
    void aNamedProfileAssumesItsRoleWhateverTheVariablesSay() {
        Folders.write(home.resolve("credentials"), "[base]\naws_access_key_id=Base\naws_secret_access_key=s\n");
        Folders.write(
                home.resolve("config"),
                "[profile production]\nrole_arn=" + ROLE + "\nsource_profile=base\nregion=ap-south-1\n");
        cli = cli.with("AWS_ACCESS_KEY_ID", "Staging").with("AWS_REGION", "us-west-2");

        assertSignedBy("AssumeRole ap-south-1", "--from-profile", "production");
        assertThat(aws.otherCalls()).map(MockAws.Call::signer).containsExactly("Base ap-south-1");
        assertThat(list("--from-profile", "prod").err()).contains("no AWS profile 'prod'");
    }

    @Test
    void aCopyThatIsMeantForAmazonDoesNotGoToTheServerThatAVariableNames() {
        String store = "s3://" + MockAws.BUCKET + "/prod";

        Cli.Result copy = cli.with("AWS_ACCESS_KEY_ID", "Host")
                .run("copy", "--from", store, "--endpoint", aws.endpoint(), "--to", store, "--to-endpoint", "aws");

        assertThat(copy.err()).contains("would send it to 127.0.0.1");
        assertThat(aws.bucketCalls()).isEmpty();
    }

    @Test
    void anSsoSessionIsUsed() throws Exception {
        Folders.write(home.resolve("config"), """
                [profile desk]
                sso_session=firm
                sso_account_id=111122223333
                sso_role_name=backup
                [sso-session firm]
                sso_region=us-east-1
                sso_start_url=%s
                """.formatted(aws.endpoint()));
        cli = cli.with("AWS_PROFILE", "desk");
        assertThat(list().err()).contains("no credentials from the AWS profile 'desk'");
        String name =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("firm".getBytes(UTF_8)));
        Folders.write(
                Folders.create(home.resolve(".aws/sso/cache")).resolve(name + ".json"),
                "{\"accessToken\": \"signed-in\", \"expiresAt\": \"%s\"}"
                        .formatted(Instant.now().plus(Duration.ofHours(8))));

        assertSignedBy("Sso us-east-1");
        assertThat(aws.otherCalls().getFirst().headers().getFirst("x-amz-sso_bearer_token"))
                .isEqualTo("signed-in");
    }

    @Test
    void aContainersRoleIsUsedWithAnEndpoint() throws IOException {
        MockAws container = LAB.closing(MockAws.plain());
        assertThat(list().err()).contains("there are no credentials. Set AWS_ACCESS_KEY_ID");
        cli = cli.with("AWS_CONTAINER_CREDENTIALS_FULL_URI", container.endpoint() + "/container");

        assertSignedBy("Container us-east-1");
    }

    @Test
    void aWrongAuthorityIsNamed() {
        cli = cli.with("AWS_ACCESS_KEY_ID", "Key")
                .with("AWS_CA_BUNDLE", certificates.pem("stranger").toString());
        assertThat(list().err()).contains("TLS failed", "AWS_CA_BUNDLE");

        cli = cli.with("AWS_CA_BUNDLE", home.resolve("absent.pem").toString());
        assertThat(list().err()).contains("absent.pem, which is not a readable PEM file");
    }

    private Cli withToken(String token) {
        return cli.with("AWS_ROLE_ARN", ROLE)
                .with(
                        "AWS_WEB_IDENTITY_TOKEN_FILE",
                        Folders.write(home.resolve("token"), token).toString());
    }

    private void assertSignedBy(String signer, String... options) {
        list(options).succeeded();
        assertThat(aws.bucketCalls()).isNotEmpty().map(MockAws.Call::signer).containsOnly(signer);
    }

    private Cli.Result list(String... options) {
        String[] list = {"list", "--from", "s3://" + MockAws.BUCKET + "/prod", "--endpoint", aws.endpoint()};
        return cli.run(ObjectArrays.concat(list, options, String.class));
    }
}
