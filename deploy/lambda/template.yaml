AWSTemplateFormatVersion: "2010-09-09"
Description: Lockstep's worker function, the policies for whoever submits its jobs, and a machine to submit them from or through.

Parameters:
  CodeBucket:
    Type: String
    Description: The bucket that holds the zip from `lockstep deploy`.
  CodeKey:
    Type: String
    Description: Its key. Give each build a new one, or the function keeps the old code.
  InputBucket:
    Type: String
  InputPrefix:
    Type: String
    Default: ""
    Description: Workers can read only below this.
  # Off, so that workers can read no more than they must. Set it if the tables lie apart.
  SecondInputBucket:
    Type: String
    Default: ""
    Description: For when the two tables lie in different buckets, or under different prefixes.
  SecondInputPrefix:
    Type: String
    Default: ""
  # Off, so that workers can read no more than they must. Set it for inputs in more than two places, such as a bucket whose
  # readers pay. One that is read unsigned needs no permission. See journal/each-buckets-own-way.md.
  MoreInputArns:
    Type: CommaDelimitedList
    Default: ""
    Description: Further inputs, in any region or account, each as a bucket and its objects, such as arn:aws:s3:::refs,arn:aws:s3:::refs/hg38/*
  OutputBucket:
    Type: String
  OutputPrefix:
    Type: String
    AllowedPattern: ".+/"
    Description: Every job's --out lies below this, and workers can write nowhere else. It ends in a slash.
  # Lets workers use buckets that encrypt with your own key. Off, since other buckets need no such permission.
  KmsKeyArn:
    Type: String
    Default: ""
    AllowedPattern: "(arn:.+:key/.+)?"
    Description: The key, if the buckets encrypt with one of your own. Its policy must let this account's IAM policies grant its use.
  MemoryMiB:
    Type: Number
    Default: 2048
    MinValue: 128
    MaxValue: 10240
    Description: Give jobs the same as --memory. A new account may have at most 3008.
  TimeoutSeconds:
    Type: Number
    Default: 900
    MinValue: 60
    MaxValue: 1800
    Description: How long a worker lives. Jobs ask the function for it. With more, workers hand over less often, and a frozen one is paid for longer.
  # For arm64, see Target.Arch in internal/platform/deploy/target.go.
  Architecture:
    Type: String
    Default: x86_64
    AllowedValues: [x86_64, arm64]
  Runtime:
    Type: String
    Default: provided.al2023
    Description: For the zip of a Python program, python3.13 or whichever it was made for.
  # With SubnetId, makes a machine that workers can reach. Off, since it needs your network and is paid for while it exists.
  # Set both if you have no such machine.
  VpcId:
    Type: String
    Default: ""
    Description: With SubnetId, where the machine goes. Leave both empty to use a machine of your own.
  SubnetId:
    Type: String
    Default: ""
    Description: A subnet of that VPC with a route to an internet gateway.
  # The default is the larger machine, which stacks had before there was a choice. See journal/no-inbound-port.md.
  Machine:
    Type: String
    Default: submitter
    AllowedValues: [submitter, services]
    Description: With services, it is a small machine with only a rendezvous and a relay, and jobs are submitted from anywhere.
  SubmitterSize:
    Type: String
    Default: xlarge
    AllowedValues: [large, xlarge, 2xlarge, 4xlarge]
    Description: The size of the submitting machine, an m7i or an m7g.

Rules:
  VpcAndSubnetGoTogether:
    RuleCondition: !Not [!Equals [!Ref SubnetId, ""]]
    Assertions:
      - Assert: !Not [!Equals [!Ref VpcId, ""]]
        AssertDescription: SubnetId needs VpcId.
  ServicesNeedASubnet:
    RuleCondition: !Equals [!Ref Machine, services]
    Assertions:
      - Assert: !Not [!Equals [!Ref SubnetId, ""]]
        AssertDescription: Machine=services needs VpcId and SubnetId.

Conditions:
  HasSecondInput: !Not [!Equals [!Ref SecondInputBucket, ""]]
  HasMoreInputs: !Not [!Equals [!Join ["", !Ref MoreInputArns], ""]]
  HasKey: !Not [!Equals [!Ref KmsKeyArn, ""]]
  HasMachine: !And [!Not [!Equals [!Ref VpcId, ""]], !Not [!Equals [!Ref SubnetId, ""]]]
  HasSubmitter: !And [!Condition HasMachine, !Equals [!Ref Machine, submitter]]
  HasServices: !And [!Condition HasMachine, !Equals [!Ref Machine, services]]
  IsArm: !Equals [!Ref Architecture, arm64]

Resources:
  # It is in no VPC: a VPC's NAT gateway is symmetric, and every byte would go through a relay.
  Worker:
    Type: AWS::Lambda::Function
    Properties:
      FunctionName: !Sub "${AWS::StackName}-worker"
      Runtime: !Ref Runtime
      Handler: lockstep_start.handler
      Architectures: [!Ref Architecture]
      Code: {S3Bucket: !Ref CodeBucket, S3Key: !Ref CodeKey}
      MemorySize: !Ref MemoryMiB
      Timeout: !Ref TimeoutSeconds
      Role: !GetAtt WorkerRole.Arn
      LoggingConfig: {LogGroup: !Ref Logs}

  # The coordinator decides who is replaced. A retry would be a worker that nobody wants.
  NoRetries:
    Type: AWS::Lambda::EventInvokeConfig
    Properties:
      FunctionName: !Ref Worker
      Qualifier: $LATEST
      MaximumRetryAttempts: 0
      MaximumEventAgeInSeconds: 60

  Logs:
    Type: AWS::Logs::LogGroup
    DeletionPolicy: Delete
    UpdateReplacePolicy: Delete
    Properties:
      RetentionInDays: 14

  WorkerRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: lambda.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns: [!Ref DataPolicy]
      Policies:
        - PolicyName: worker
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Sid: RecordEvents
                Effect: Allow
                Action: [logs:CreateLogStream, logs:PutLogEvents]
                Resource: !GetAtt Logs.Arn
              - Sid: WriteCheckpoints
                Effect: Allow
                Action: s3:PutObject
                Resource:
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/*/state/*"
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/scratch"
              # This allows beginning an upload and sending its parts, and no request that makes or replaces an object.
              - Sid: StageOutput
                Effect: Allow
                Action: s3:PutObject
                Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*"
                Condition:
                  Bool: {s3:ObjectCreationOperation: "false"}
              - Sid: CreateButNeverReplace
                Effect: Allow
                Action: s3:PutObject
                Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*"
                Condition:
                  "Null": {s3:if-none-match: "false"}
              # Under KMS, a part that is sent twice gets a new ETag. Workers complete their checkpoints and what they spill.
              - Sid: FindTheETagsOfOwnParts
                Effect: Allow
                Action: s3:ListMultipartUploadParts
                Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/*"
              - Sid: LeaveSavingAndCommittingToTheCoordinator
                Effect: Deny
                Action: s3:PutObject
                Resource:
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/*/log/*"
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/*/log-copy/*"
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/claims/*"
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_lockstep/verdict-*"
                  - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*_SUCCESS"

  DataPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      Description: What both the workers and the submitter do in the store.
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: ReadInputs
            Effect: Allow
            Action: s3:GetObject
            Resource:
              - !Sub "arn:${AWS::Partition}:s3:::${InputBucket}/${InputPrefix}*"
              - !If [HasSecondInput, !Sub "arn:${AWS::Partition}:s3:::${SecondInputBucket}/${SecondInputPrefix}*", !Ref AWS::NoValue]
          - Sid: ReadCheckpointsAndOutputAndAbortUploads
            Effect: Allow
            Action: [s3:GetObject, s3:AbortMultipartUpload]
            Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*"
          # Without this, S3 answers 403 and not 404 for an object that is missing.
          - Sid: TellWhatIsMissing
            Effect: Allow
            Action: s3:ListBucket
            Resource:
              - !Sub "arn:${AWS::Partition}:s3:::${InputBucket}"
              - !If [HasSecondInput, !Sub "arn:${AWS::Partition}:s3:::${SecondInputBucket}", !Ref AWS::NoValue]
              - !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}"
          - !If
            - HasMoreInputs
            - Sid: ReadMoreInputs
              Effect: Allow
              Action: [s3:GetObject, s3:ListBucket]
              Resource: !Ref MoreInputArns
            - !Ref AWS::NoValue
          - !If
            - HasKey
            - Sid: UseTheKeyThroughS3
              Effect: Allow
              Action: [kms:Decrypt, kms:GenerateDataKey]
              Resource: !Ref KmsKeyArn
              Condition:
                StringLike: {kms:ViaService: !Sub "s3.*.${AWS::URLSuffix}"} # A key is in its bucket's region.
            - !Ref AWS::NoValue

  SubmitterPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      Description: What the submitter does besides.
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: StartWorkers
            Effect: Allow
            Action: [lambda:InvokeFunction, lambda:GetFunctionConcurrency, lambda:GetFunctionConfiguration]
            Resource:
              - !GetAtt Worker.Arn
              - !Sub "${Worker.Arn}-?" # its copies, for over 1,000 workers
          - Sid: ReadTheQuota
            Effect: Allow
            Action: lambda:GetAccountSettings
            Resource: "*"
          - Sid: SaveCommitAndRemove
            Effect: Allow
            Action: [s3:PutObject, s3:DeleteObject]
            Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*"
          # Under KMS, a part that is sent twice gets a new ETag, which publishing must look up.
          - Sid: FindTheETagsOfParts
            Effect: Allow
            Action: s3:ListMultipartUploadParts
            Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}/${OutputPrefix}*"
          - Sid: FindAbandonedUploads
            Effect: Allow
            Action: s3:ListBucketMultipartUploads
            Resource: !Sub "arn:${AWS::Partition}:s3:::${OutputBucket}"
          - !If
            - HasServices
            - Sid: ReadTheSecret
              Effect: Allow
              Action: secretsmanager:GetSecretValue
              Resource: !Ref Secret
            - !Ref AWS::NoValue

  # The coordinator, the rendezvous and the relays run here, for as long as a job does.
  Submitter:
    Type: AWS::EC2::Instance
    Condition: HasSubmitter
    Properties:
      ImageId: !Sub "{{resolve:ssm:/aws/service/ami-amazon-linux-latest/al2023-ami-kernel-default-${Architecture}}}"
      InstanceType: !If [IsArm, !Sub "m7g.${SubmitterSize}", !Sub "m7i.${SubmitterSize}"]
      SubnetId: !Ref SubnetId
      SecurityGroupIds: [!Ref Firewall]
      IamInstanceProfile: !Ref SubmitterProfile
      MetadataOptions: {HttpTokens: required}
      Tags: [{Key: Name, Value: !Sub "${AWS::StackName}-submitter"}]
      UserData:
        Fn::Base64: !Sub |
          #!/bin/sh
          cat > /etc/lockstep.env <<'END'
          AWS_REGION=${AWS::Region}
          LOCKSTEP_LAMBDA=${Worker}
          LOCKSTEP_ADVERTISE=${Address}
          LOCKSTEP_FIRST_PORT=7410
          LOCKSTEP_MEMORY=${MemoryMiB}MiB
          END

          # The command is the function's own executable, so that both speak one version of the protocol.
          cat > /usr/local/bin/lockstep-update <<'END'
          #!/bin/sh
          set -eu
          cd "$(mktemp -d)"
          trap 'rm -r "$PWD"' EXIT
          curl -fsS -o code.zip "$(aws lambda get-function --region ${AWS::Region} --function-name ${Worker} --query Code.Location --output text)"
          python3 -m zipfile -e code.zip .
          install bootstrap /usr/local/bin/lockstep
          END
          chmod +x /usr/local/bin/lockstep-update

          # The machine may have no public address yet.
          for _ in $(seq 30); do /usr/local/bin/lockstep-update && exit; sleep 10; done
          exit 1

  Address:
    Type: AWS::EC2::EIP
    Condition: HasMachine
    Properties:
      Domain: vpc

  AddressOfSubmitter:
    Type: AWS::EC2::EIPAssociation
    Condition: HasMachine
    Properties:
      AllocationId: !GetAtt Address.AllocationId
      InstanceId: !If [HasServices, !Ref Services, !Ref Submitter]

  Firewall:
    Type: AWS::EC2::SecurityGroup
    Condition: HasMachine
    Properties:
      GroupDescription: Lets workers reach the services of a Lockstep job.
      VpcId: !Ref VpcId
      SecurityGroupIngress:
        - Description: Functions have no fixed addresses. The services talk only to holders of a certificate of the job.
          IpProtocol: tcp
          FromPort: !If [HasServices, 7400, 7410]
          ToPort: !If [HasServices, 7402, 7417]
          CidrIp: 0.0.0.0/0

  SubmitterProfile:
    Type: AWS::IAM::InstanceProfile
    Condition: HasSubmitter
    Properties:
      Roles: [!Ref SubmitterRole]

  SubmitterRole:
    Type: AWS::IAM::Role
    Condition: HasSubmitter
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: ec2.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns:
        - !Ref DataPolicy
        - !Ref SubmitterPolicy
        # For a shell by Session Manager, since no port is open for SSH.
        - !Sub "arn:${AWS::Partition}:iam::aws:policy/AmazonSSMManagedInstanceCore"
      Policies:
        - PolicyName: update
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Sid: FetchTheCommand
                Effect: Allow
                Action: lambda:GetFunction
                Resource: !GetAtt Worker.Arn

  # 64 hex digits, which the services and the submitters share.
  Secret:
    Type: AWS::SecretsManager::Secret
    Condition: HasServices
    DeletionPolicy: Delete
    UpdateReplacePolicy: Delete
    Properties:
      Description: LOCKSTEP_SECRET. Whoever has it can join any job of this stack.
      GenerateSecretString:
        PasswordLength: 64
        ExcludeUppercase: true
        ExcludePunctuation: true
        ExcludeCharacters: ghijklmnopqrstuvwxyz
        RequireEachIncludedType: false

  # The rendezvous and a relay run here all the time. A coordinator runs wherever its job is submitted, and dials them.
  Services:
    Type: AWS::EC2::Instance
    Condition: HasServices
    Properties:
      ImageId: !Sub "{{resolve:ssm:/aws/service/ami-amazon-linux-latest/al2023-ami-kernel-default-${Architecture}}}"
      InstanceType: !If [IsArm, t4g.small, t3.small]
      SubnetId: !Ref SubnetId
      SecurityGroupIds: [!Ref Firewall]
      IamInstanceProfile: !Ref ServicesProfile
      MetadataOptions: {HttpTokens: required}
      Tags: [{Key: Name, Value: !Sub "${AWS::StackName}-services"}]
      UserData:
        Fn::Base64: !Sub |
          #!/bin/sh
          service() {
            cat > /etc/systemd/system/lockstep-$1.service <<END
          [Unit]
          StartLimitIntervalSec=0
          [Service]
          ExecStart=/usr/local/bin/lockstep $*
          EnvironmentFile=/etc/lockstep.env
          DynamicUser=yes
          LimitNOFILE=65536
          Restart=always
          [Install]
          WantedBy=multi-user.target
          END
            systemctl enable lockstep-$1
          }
          service relay --listen :7402
          service rendezvous --listen :7400,:7401 --relays ${Address}:7402

          # The command is the function's own executable, so that both speak one version of the protocol.
          cat > /usr/local/bin/lockstep-update <<'END'
          #!/bin/sh
          set -eu
          umask 077
          cd "$(mktemp -d)"
          trap 'rm -r "$PWD"' EXIT
          secret=$(aws secretsmanager get-secret-value --region ${AWS::Region} --secret-id ${Secret} --query SecretString --output text)
          echo "LOCKSTEP_SECRET=$secret" > /etc/lockstep.env
          curl -fsS -o code.zip "$(aws lambda get-function --region ${AWS::Region} --function-name ${Worker} --query Code.Location --output text)"
          python3 -m zipfile -e code.zip .
          install bootstrap /usr/local/bin/lockstep
          systemctl restart lockstep-relay lockstep-rendezvous
          END
          chmod +x /usr/local/bin/lockstep-update

          # The machine may have no public address yet.
          for _ in $(seq 30); do /usr/local/bin/lockstep-update && exit; sleep 10; done
          exit 1

  ServicesProfile:
    Type: AWS::IAM::InstanceProfile
    Condition: HasServices
    Properties:
      Roles: [!Ref ServicesRole]

  # It has no right to the data, and none to start workers.
  ServicesRole:
    Type: AWS::IAM::Role
    Condition: HasServices
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: ec2.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns: [!Sub "arn:${AWS::Partition}:iam::aws:policy/AmazonSSMManagedInstanceCore"]
      Policies:
        - PolicyName: update
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Sid: FetchTheCommand
                Effect: Allow
                Action: lambda:GetFunction
                Resource: !GetAtt Worker.Arn
              - Sid: ReadTheSecret
                Effect: Allow
                Action: secretsmanager:GetSecretValue
                Resource: !Ref Secret

Outputs:
  Function:
    Description: The value for --lambda.
    Value: !Ref Worker
  SubmitterPolicies:
    Description: To submit from a machine of your own, attach both to the identity that runs `lockstep join`.
    Value: !Sub "${DataPolicy} ${SubmitterPolicy}"
  Submitter:
    Condition: HasSubmitter
    Description: The target for `aws ssm start-session`.
    Value: !Ref Submitter
  Address:
    Condition: HasSubmitter
    Description: The value for --advertise.
    Value: !Ref Address
  Services:
    Condition: HasServices
    Description: The target for `aws ssm start-session`.
    Value: !Ref Services
  Rendezvous:
    Condition: HasServices
    Description: The value for --rendezvous.
    Value: !Sub "${Address}:7400"
  Secret:
    Condition: HasServices
    Description: The id under which Secrets Manager has LOCKSTEP_SECRET.
    Value: !Ref Secret
