import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisSentinelClient;
import redis.clients.jedis.SslOptions;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Counts the scans of the parcels on standard input, once each, across failovers. Uses Jedis, whose
 * Sentinel client sends every command to the primary.
 *
 * <p>Usage, with redis.clients:jedis and its dependencies in CLASSPATH:
 * echo SP1 | java CountScans.java HOST:PORT...
 *
 * <p>A secured cluster needs WAYBILL_PASSWORD, and WAYBILL_TRUST_STORE with the path of the result
 * of: keytool -importcert -noprompt -file ca.pem -keystore ca.jks -storetype JKS -storepass public
 */
public final class CountScans {
  /** Sends the same command until it is answered. The id of a commit makes that safe. */
  static Object executeWithResend(RedisSentinelClient primary, String name, Object... arguments)
      throws InterruptedException {
    CommandArguments command = new CommandArguments(name::getBytes).addObjects(arguments);
    for (long deadline = System.currentTimeMillis() + 30_000; ; Thread.sleep(20)) {
      try {
        return primary.executeCommand(new CommandObject<>(command, BuilderFactory.ENCODED_OBJECT));
      } catch (JedisException error) {
        boolean isFinal = error instanceof JedisDataException
            && !error.getMessage().matches("(UNKNOWN|TRYAGAIN|LOADING|READONLY) .*");
        if (isFinal || System.currentTimeMillis() > deadline) {
          throw error;
        }
      }
    }
  }

  /** Returns the settings that data connections and Sentinel connections both need. */
  static DefaultJedisClientConfig.Builder createConfigBuilder() {
    var builder = DefaultJedisClientConfig.builder().password(System.getenv("WAYBILL_PASSWORD"));
    String trustStorePath = System.getenv("WAYBILL_TRUST_STORE");
    if (trustStorePath != null) {
      builder.sslOptions(SslOptions.builder().truststore(new File(trustStorePath)).build());
    }
    return builder;
  }

  /** Takes the addresses of the nodes. */
  public static void main(String[] addresses) throws InterruptedException {
    Set<HostAndPort> nodes =
        Arrays.stream(addresses).map(HostAndPort::from).collect(Collectors.toSet());
    try (RedisSentinelClient primary =
        RedisSentinelClient.builder().masterName("waybill").sentinels(nodes)
            .clientConfig(createConfigBuilder().build())
            .sentinelClientConfig(createConfigBuilder().serverDefaultProtocol().build()).build()) {
      executeWithResend(primary, "TABLE.CREATE", "scans", "count", "INT");
      for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
        String key = lines.nextLine();
        List<?> reply = (List<?>) executeWithResend(primary, "COMMIT", UUID.randomUUID().toString(),
            "INCR", "scans", key, "count", "1", "RETURN", "scans", key, "1", "count");
        System.out.println(key + " " + reply.get(1));
      }
    }
  }
}
