# A cluster of three nodes in three zones. It needs the secret and the image of docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: waybill
spec:
  # Gives each pod the name that it advertises. No pod becomes ready before it reaches the others.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: waybill }
  ports:
    - { name: resp, port: 7400 }
    - { name: https, port: 7480 }
---
apiVersion: v1
kind: Service
metadata:
  name: waybill-ready
spec:
  # Leads to a node that serves reads, and that names the primary.
  selector: { app.kubernetes.io/name: waybill }
  ports:
    - { name: resp, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: waybill
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: waybill }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: waybill
spec:
  serviceName: waybill
  # Further pods join as followers, with the same WAYBILL_PEERS.
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: waybill }
  template:
    metadata:
      labels: { app.kubernetes.io/name: waybill }
    spec:
      # Those variables would start with WAYBILL_ too.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: waybill }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: waybill }
      containers:
        - name: waybill
          image: waybill:0.3.0
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            # Empty, which means a zone of its own, unless the cluster copies this label to its pods.
            - name: WAYBILL_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - { name: DOMAIN, value: "waybill.$(NAMESPACE).svc" }
            - { name: WAYBILL_ADVERTISE, value: "$(POD).$(DOMAIN):7400" }
            - name: WAYBILL_PEERS
              value: "waybill-0.$(DOMAIN):7400,waybill-1.$(DOMAIN):7400,waybill-2.$(DOMAIN):7400"
            - { name: WAYBILL_BOOTSTRAP, value: "true" }
            - { name: WAYBILL_CLUSTER_NAME, value: waybill }
            - { name: WAYBILL_ADMIN_PASSWORD_FILE, value: /secrets/admin.password }
            - { name: WAYBILL_WRITE_PASSWORD_FILE, value: /secrets/write.password }
            - { name: WAYBILL_READ_PASSWORD_FILE, value: /secrets/read.password }
            - { name: WAYBILL_TLS_CERT, value: /secrets/node.pem }
            - { name: WAYBILL_TLS_KEY, value: /secrets/node.key }
            - { name: WAYBILL_TLS_CA, value: /secrets/ca.pem }
            # For `kubectl exec waybill-0 -- waybill status`.
            - { name: WAYBILL_ADDRESS, value: "$(WAYBILL_PEERS)" }
            - { name: WAYBILL_PASSWORD_FILE, value: /secrets/admin.password }
          ports:
            - { name: resp, containerPort: 7400 }
            - { name: https, containerPort: 7480 }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /ready }
            periodSeconds: 2
            failureThreshold: 2
          # The port is open during recovery and seeding. Remove this probe if you set
          # WAYBILL_REPOSITORY: a node that restores from it listens only afterwards.
          livenessProbe:
            tcpSocket: { port: resp }
            periodSeconds: 10
            failureThreshold: 6
          # The node derives its --memory-limit from this one. A CPU limit would pause it, and cause elections.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secrets, mountPath: /secrets, readOnly: true }
      volumes:
        - name: secrets
          secret: { secretName: waybill, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
