# Three servers, for any namespace. See guides/containers.md for the Secret, the ConfigMap and `init`.
apiVersion: v1
kind: Service
metadata: {name: stampede}
spec:
  clusterIP: None
  publishNotReadyAddresses: true   # servers find each other before they are ready
  selector: {app: stampede}
  ports: [{name: native, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: stampede-http}
spec:
  selector: {app: stampede}
  ports: [{name: https, port: 7480}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stampede}
spec:
  maxUnavailable: 1                # a partition needs two of its three copies
  selector: {matchLabels: {app: stampede}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: stampede}
spec:
  serviceName: stampede
  replicas: 3
  podManagementPolicy: Parallel    # no server is ready until all have started
  selector: {matchLabels: {app: stampede}}
  template:
    metadata: {labels: {app: stampede}}
    spec:
      terminationGracePeriodSeconds: 31536000   # with memory durability, a kill discards the rows
      enableServiceLinks: false    # their variables would share the STAMPEDE_ prefix with the flags
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: stampede}}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: stampede}}
      containers:
        - name: stampede
          image: registry.shop.example/stampede
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: CLUSTER_NAME, valueFrom: {configMapKeyRef: {name: stampede, key: cluster-name}}}
          args:
            - --listen=0.0.0.0:7400
            - --http-listen=0.0.0.0:7480
            - --advertise-host=$(POD_NAME).stampede.$(POD_NAMESPACE).svc
            - --seeds=$(CLUSTER_NAME)@stampede-0.stampede.$(POD_NAMESPACE).svc:7400,stampede-1.stampede.$(POD_NAMESPACE).svc:7400,stampede-2.stampede.$(POD_NAMESPACE).svc:7400
            - --zone=$(POD_ZONE)
            - --data-dir=/data/stampede
            - --credentials=/credentials
          resources:               # equal requests and limits give the Guaranteed QoS class
            requests: {cpu: "4", memory: 16Gi}
            limits: {cpu: "4", memory: 16Gi}
          startupProbe:
            httpGet: {path: /startupz, port: 7480, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1000000
          readinessProbe:
            httpGet: {path: /servingz, port: 7480, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: 7480, scheme: HTTPS}
            timeoutSeconds: 5
            terminationGracePeriodSeconds: 300
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: stampede-credentials}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
