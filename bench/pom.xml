<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.loglake</groupId>
    <artifactId>loglake</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>loglake-bench</artifactId>

  <dependencies>
    <!-- bin/loglake adds only this module's own jar to the class path of loglake-cli. -->
    <dependency>
      <groupId>io.loglake</groupId>
      <artifactId>loglake-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
