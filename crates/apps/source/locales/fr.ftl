### Machine-translated from en.ftl. No speaker has checked it.

## Buttons and headings

back = Retour
lock = Verrouiller
unlock = Déverrouiller
cancel = Annuler
language = Langue
failure = Cela n’a pas fonctionné

## Getting in

welcome = Informez une rédaction sans dire qui vous êtes.
cover = Ce téléphone envoie des paquets en permanence, identiques que vous écriviez ou non. Un observateur peut voir que vous avez Lanternwire, mais pas que vous l’utilisez.
close = Fermer
site-cover = Le navigateur de chaque lecteur envoie des paquets tant que ce site est ouvert, identiques que vous écriviez ou non. Un observateur du réseau ne voit qu’un lecteur.
site-sees = Ce site, et tout script qu’il contient, peut savoir que vous avez ouvert ces écrans et pendant combien de temps. Il ne peut pas les lire, sauf s’il a modifié ce programme. N’utilisez ni un appareil professionnel ni un compte sur ce site.
site-storage = Vos conversations ne sont conservées que dans ce navigateur. Une fenêtre privée les perd à sa fermeture, tout comme l’effacement des données de ce site. Certains navigateurs le font après une semaine sans visite. Après l’envoi, restez sur ce site jusqu’à ce que votre message soit déposé, et notez sa phrase de restauration pour pouvoir encore recevoir les réponses.
begin = Obtenir une nouvelle phrase secrète
enter-words = Ou saisissez vos six mots
unlock-advice = Si cette page se verrouille un jour pendant que vous écrivez, déverrouillez-la avant d’arrêter le programme pour vérifier que votre texte a été envoyé ou conservé.
passphrase = Votre phrase secrète
passphrase-advice = Une fois saisis ci-dessous, ces six mots anglais seront le seul moyen de retrouver vos messages. Personne ne peut les réinitialiser.
passphrase-confirm = Saisissez-les pour vérifier que vous les avez
passphrase-erases = Cela efface tout message conservé ici sous une ancienne phrase secrète.
passphrase-use = Utiliser cette phrase secrète
passphrase-differs = Ce ne sont pas les mots ci-dessus ; réessayez.
passphrase-void = Ces nouveaux mots n’ont jamais été mis en service et n’ouvrent rien ; obtenez une nouvelle phrase secrète.
wipe = Tout effacer sur ce téléphone
wipe-advice = Cela efface définitivement les messages de ce téléphone et arrête ceux qui ne sont pas encore partis. Le téléphone semblera ensuite n’avoir jamais servi.
wipe-now = Effacer maintenant
wiped = Tout a été effacé sur ce téléphone.

## The phone as a whole

connecting = Connexion à { $name }…
will-wait = Les messages attendront.
at-risk = Tant que ce n’est pas corrigé, ce que vous écrivez ou recevez sera perdu si le programme s’arrête.
proxy = Ce téléphone ne se connecte que par { $name }.
vault-full = Le coffre est plein, les réponses attendent donc à la rédaction. Ouvrez une conversation, puis effacez ses anciens messages ou supprimez-la.
outbox-full = Ce téléphone ne peut pas avoir plus de messages en route. Vous pourrez en envoyer un autre dès que l’un d’eux sera déposé.
may-lack-changes = Une partie du disque de ce téléphone est illisible. Il peut manquer des modifications des trois dernières minutes avant l’arrêt du programme.
drafts-unsaved = Le coffre n’a pas de place pour un brouillon, qui n’est donc conservé que jusqu’à l’arrêt du programme.
mailbox-down = La boîte de { $name } ne répond pas. Les messages et les réponses attendront, et le téléphone continuera d’essayer.

## The list of conversations

home = Vos messages
write = Écrire à une rédaction
nothing-yet = Vous n’avez encore écrit à personne.
conversation = { $name }, n° { $number }
badge-draft = brouillon
badge-not-kept = non conservé
badge-unchecked = pas encore vérifié
badge-new-reply = nouvelle réponse
returned = Perdu si le programme s’arrête

## What has become of a message

state-queued = en attente
state-accepted = accepté
state-stored = déposé à la rédaction
state-stored-short = déposé
state-read = lu
state-failed = échec
state-expired = expiré, sans accusé
state-in-doubt = incertain
state-reply = réponse
expired-advice = La boîte de la rédaction ne le conserve plus, et rien n’indique qu’il ait été ouvert. S’il compte encore, renvoyez-le.
in-doubt-advice = Le téléphone ne sait pas si la rédaction l’a reçu et ne peut plus l’envoyer. S’il compte encore, renvoyez-le.
failed-advice = La rédaction n’en a confirmé aucune partie et le téléphone ne peut plus l’envoyer. Renvoyez-le.
will-resend = Il sera renvoyé.

## Writing

new-tip = Nouvelle information
newsroom = Rédaction
choose = Choisissez
unreachable = (pas encore joignable)
recipient-advice = Cette conversation n’est montrée qu’aux personnes derrière ce nom, sauf si elles la partagent. Les administrateurs de la rédaction peuvent tout de même y accéder.
written-to = À { $name }
your-tip = Votre information
tip-advice = Seule cette rédaction peut la lire. Omettez les détails que personne d’autre que vous ne peut connaître.
length = Longueur
long-text = Un texte de plus de { $count } octets se cache parmi moins de téléphones, si quelqu’un surveille le réseau et a aussi piraté la boîte de la rédaction. Un texte plus court est plus sûr.
send = Envoyer
also-unfinished = Autre texte inachevé
one-too-many = Ce téléphone ne peut pas conserver plus de brouillons. Un autre texte peut être envoyé, mais pas conservé tant que vous n’en avez pas envoyé ou vidé un.
no-scripts = Les scripts sont désactivés : votre texte n’est conservé que si vous appuyez sur un bouton de cette page. Les boutons Précédent et Actualiser du navigateur le font perdre.
keep-text = Conserver mon texte
draft-kept = Votre brouillon est conservé.
draft-not-kept = Votre dernier texte n’a pas été conservé.
draft-no-room = Le coffre n’a pas de place pour votre dernier texte, qui disparaîtra à l’arrêt du programme ; envoyez-le, copiez-le ou faites de la place.
unsent = Ce texte n’a pas été envoyé et reste en brouillon.
unsent-no-room = Il n’y a pas de place tant qu’un message précédent est en route ; attendez qu’il soit lu, puis effacez les anciens messages.
unsent-drafts = D’autres brouillons occupent la place du coffre. Envoyez, raccourcissez ou videz d’abord l’un d’eux.
unsent-spent = Le brouillon de ce formulaire avait déjà été envoyé ou supprimé, rien n’a donc été envoyé ; vos ajouts restent en brouillon.
unsent-locked = La page s’était verrouillée, rien n’a donc été envoyé.
unsent-unkept = Ce texte n’a été ni envoyé ni conservé.
unsent-wiped = Cette page datait d’avant un effacement, son texte n’a donc pas été conservé.
unsent-huge = Ce texte est beaucoup trop long et n’a été ni envoyé ni conservé.
still-in-form = Il est toujours dans son champ ; copiez-le ou raccourcissez-le.
saving = L’enregistrement est en cours, et peut prendre une ou deux minutes pour un long texte ou une image ; laissez le programme ouvert.
sent = Votre dernier message est en route, et figure dans la liste de vos conversations.
sent-already = Ce texte a déjà été envoyé.
bad-form = Ce formulaire n’a pas été compris ; réessayez.
no-page = Cette page n’existe pas.

## Pictures and larger files

picture = Image
picture-add = Ajouter une image
picture-advice = Ce téléphone crée une nouvelle petite image à partir de la vôtre, sans son lieu, sa date, son appareil ni son nom de fichier. Pour un document, photographiez une page à la fois, en plein cadre.
picture-file = Une photo ou une capture d’écran
picture-preview = Voir ce qui serait envoyé
picture-enlarge = Afficher l’image en taille réelle
picture-result = Voici exactement ce que verra la rédaction. Touchez l’image pour vérifier qu’elle est lisible. Si la page se verrouille avant l’envoi, il faudra l’ajouter de nouveau.
picture-wait = Elle pèse { $size } Kio, et son envoi prend environ { $count } min de fonctionnement de ce programme.
picture-risk = Ce que montre une image peut vous identifier : un nom, un filigrane, un reflet ou une pièce. Elle se cache aussi parmi bien moins de téléphones qu’un texte court, si quelqu’un surveille le réseau et s’est introduit dans la boîte de la rédaction. Il est plus sûr de recopier l’essentiel.
picture-dropped = La page s’est verrouillée avant l’envoi de votre image et ne l’a pas conservée. Ajoutez-la de nouveau.
picture-gone = L’image de cet écran n’est plus jointe ; ajoutez-la de nouveau pour l’envoyer.
picture-remove = Retirer l’image
unsent-picture = Rien n’a été envoyé, car l’image de cet écran n’est plus jointe ; vérifiez de nouveau.
hand-over = Fichiers plus gros
hand-over-words = Les fichiers plus gros doivent passer par une autre voie. { $name } indique :
hand-over-none = Les fichiers plus gros doivent passer par une autre voie. Demandez laquelle à { $name }, dans cette conversation.
hand-over-advice = Joignez ce code aux fichiers, pour que la rédaction sache qu’ils viennent de vous. Il n’ouvre rien.
hand-over-risk = Lanternwire ne protège pas cette autre voie et ne nettoie pas ces fichiers. Si elle révèle qui vous êtes, le code vous relie à cette conversation.

## A conversation

write-again = Écrire à nouveau
new-reply = Nouvelle réponse
seen = J’ai lu ces réponses
leave-running = Le message part tant que ce programme tourne, verrouillé ou non. Si vous l’arrêtez, le reste partira au prochain démarrage.
look = Chercher des réponses
looking = Recherche de réponses…
not-looked = La boîte de la rédaction n’a pas encore dit si une réponse attend.
not-looked-advice = Laissez cette page ouverte ou appuyez sur Chercher des réponses.
rationed = Ce téléphone a cessé de chercher seul les réponses de cette rédaction, pour quelques heures. Vous pouvez toujours appuyer sur Chercher des réponses, mais chaque recherche vous rend un peu plus repérable pour quelqu’un qui surveille le réseau et a aussi piraté la boîte de la rédaction.
long-reply = Une longue réponse attend
long-reply-advice = La récupérer prend environ { $count } min, cette page ouverte.
long-reply-risk = Cela vous rend aussi bien plus repérable pour quelqu’un qui surveille le réseau et a aussi piraté la boîte de la rédaction. Vous pouvez demander une réponse plus courte.
long-reply-fetch = Récupérer la longue réponse
awaits-desk = Les réponses arriveront quand la rédaction aura ouvert son bureau et pris connaissance de ce téléphone. Revenez plus tard.
changed = La conversation a changé depuis la question ; vérifiez à nouveau.
clear = Effacer les anciens messages
clear-heading = Effacer les anciens messages de la n° { $number }
clear-advice = Cela efface définitivement de ce téléphone vos messages que { $name } a lus et les réponses que vous avez vues. Vous pourrez continuer d’écrire et de recevoir des réponses.
clear-now = Les effacer
cleared = Les anciens messages sont effacés.
cleared-some = Les anciens messages sont effacés, sauf ceux qui ne sont pas lus.
cleared-none = Rien n’a été effacé ; attendez que votre message soit lu ou supprimez la conversation.
cleared-nothing-old = Il n’y avait rien d’ancien à effacer.
delete = Supprimer
delete-advice = Cela efface définitivement de ce téléphone votre conversation avec { $name }, n° { $number } : { $count ->
        [one] { $count } message
       *[other] { $count } messages
    }{ $drafts ->
        [0] { "" }
       *[other] { " " }et un brouillon
    }. Vous ne recevrez plus de réponses. La rédaction garde ce qu’elle a.
delete-leaving = Un message est encore en cours d’envoi. Si vous le supprimez maintenant, la rédaction risque de ne jamais le recevoir.
delete-unseen = Elle contient une réponse que vous n’avez pas vue.
delete-now = Supprimer définitivement
deleted = La conversation est supprimée.

## Restore phrases

phrase = Phrase de restauration
phrase-risk = Quiconque voit une phrase de restauration peut lire les réponses de cette conversation et écrire en votre nom.
phrase-confirm = Saisissez à nouveau vos six mots
phrase-show = Afficher la phrase de restauration
phrase-advice = Ces mots permettent de poursuivre cette conversation depuis un autre téléphone.
phrase-warning = Quiconque les trouve le peut aussi. Ne les notez que si nécessaire.
restore = Restaurer
restore-link = Restaurer une conversation
restore-words = Les 15 mots de la conversation
restore-advice = Les réponses non expirées reviendront. Ce que vous avez écrit, non.
restore-held = Ce téléphone a déjà cette conversation, rien ne revient donc ; pour récupérer des réponses effacées, supprimez-la d’abord, puis restaurez-la.

## Receipts

receipts = Reçus
receipts-advice = Chaque relais a signé pour votre dernier paquet, et ce téléphone peut récupérer et vérifier leurs reçus.
receipts-risk = Quiconque observe ce téléphone le verra se renseigner sur un lot, ce que ne fait pas un téléphone qui n’a jamais écrit.
receipts-fetch = Récupérer les reçus
receipts-hop = Étape
receipts-relay = Relais
receipts-receipt = Reçu
receipts-in = Entrés
receipts-out = Sortis
receipts-batch = Votre dernier paquet est parti dans { $name }. Ce téléphone a vérifié chaque signature.

## For the page's script, which puts in the numbers. These can have no plural forms.

script-length = { $bytes } sur { $most } octets · envoi en { $time } environ
script-seconds = { $count } s
script-minutes = { $count } min
script-too-long = { $size } de trop. Envoyez-le en plusieurs fois.
script-no-room = Le coffre ne permet d’envoyer que { $size } pour l’instant. Effacez les anciens messages une fois lus.
script-no-room-drafts = { unsent-drafts }
script-no-room-picture = Le coffre n’a pas de place pour cette image tant qu’un message précédent n’a pas été lu.
script-deleted = Cette conversation a été supprimée.

## What the library reports, and vaults hold, in English. The English must match it to the letter.

said-wrong-passphrase = Cette phrase secrète n’ouvre rien sur ce téléphone ; vérifiez-la et réessayez.
said-bad-phrase = Ce n’est pas une phrase de restauration de ce réseau ; vérifiez ses 15 mots et leur ordre.
said-locked = Le coffre est verrouillé ; déverrouillez-le d’abord.
said-full = Le coffre n’a pas assez de place ; videz un brouillon, effacez les anciens messages d’une conversation ou supprimez-en une.
said-drafts = Ce téléphone a { $a } brouillons, ce qui est la limite ; envoyez-en ou videz-en un d’abord.
said-damaged = Le fichier du coffre est endommagé et a été laissé tel quel ; remettez-en une copie si vous en avez une, sinon obtenez une nouvelle phrase secrète et utilisez vos phrases de restauration.
said-unreadable = Cette phrase secrète n’ouvre rien ici, mais une partie du disque de ce téléphone est illisible. Vérifiez-la, et réessayez après avoir redémarré l’appareil.
said-not-wiped = Le téléphone N’A PAS été effacé : { $a }.
said-not-kept = Ce n’est pas sur le disque et sera annulé si le programme s’arrête : { $a }.
said-sent-not-kept = Le message est en route mais pas sur le disque ; laissez le programme tourner jusqu’à son dépôt et ne le renvoyez pas : { $a }.
said-cannot-send = Rien ne peut être envoyé : { $a }.
said-disk = Le disque a échoué sur { $a } ; vérifiez son espace libre et ses droits.
said-other-network = Ce coffre a été créé avec un autre fichier de genèse, dont les rédactions ne sont pas celles-ci ; remettez ce fichier ou créez un nouveau téléphone pour celui-ci.
said-empty = Le message est vide ; écrivez d’abord quelque chose.
said-too-long = Le message fait { $a } octets et la limite est de { $b } ; envoyez-le en plusieurs fois.
said-no-picture = Ce fichier n’est pas une image ; choisissez un JPEG, PNG, WebP, GIF ou BMP.
said-picture-format = Ce fichier est au format { $a } ; enregistrez-le en JPEG ou PNG, ou faites-en une capture d’écran.
said-picture-damaged = Cette image est endommagée ou incomplète ; copiez-la de nouveau, ou faites-en une capture d’écran.
said-picture-large = Ce fichier dépasse { $a } Mio ; recadrez l’image, ou enregistrez une copie plus petite.
said-picture-pixels = Cette image a plus de { $a } millions de pixels ; recadrez-la, ou enregistrez une copie plus petite.
said-threads = Ce téléphone a { $a } conversations, ce qui est la limite ; supprimez-en une d’abord.
said-no-recipient = Ce journaliste ou cette équipe ne figure pas sur la liste de la rédaction, rien n’a donc été envoyé ; choisissez à nouveau.
said-no-newsroom = Cette rédaction n’existe pas ; choisissez-en une dans la liste.
said-no-thread = Cette conversation n’existe pas.
said-no-key = La clé actuelle de la rédaction n’a pas encore été récupérée ; réessayez dans un instant.
said-closed = La rédaction a fermé et n’accepte plus de messages.
said-lapsed = La clé de la rédaction a expiré ; impossible de lui écrire avant qu’elle en publie une autre.
said-offline = Cet appareil est hors ligne. Connectez-le à internet.
said-nameless = Les noms des serveurs sont introuvables. Cet appareil est peut-être hors ligne, ou ce réseau les bloque.
said-blocked = Les serveurs de Lanternwire sont injoignables. Ce réseau bloque peut-être leurs ports ou demande une connexion, ou Lanternwire est en panne. Essayez un autre réseau.
said-portal = Ce réseau répond à la place des serveurs, comme un portail Wi-Fi. Ouvrez n’importe quel site pour vous connecter, ou essayez un autre réseau.
said-silent = Les connexions s’ouvrent, mais rien ne répond. Lanternwire est peut-être en panne, ou un proxy ou un portail Wi-Fi fait obstacle.
said-outage = Lanternwire est en panne : ses serveurs sont joignables, mais ne transmettent pas de messages. Cet appareil n’est pas en cause.
said-outdated = Les serveurs de Lanternwire utilisent une version plus récente. Mettez ce programme à jour là où vous l’avez obtenu. Vos messages sont conservés.
said-keys-expired = D’après la date de cet appareil, les clés des serveurs ont expiré, donc rien n’est envoyé. Vérifiez la date. Si elle est juste, essayez un autre réseau.
said-servers-outdated = Les serveurs de Lanternwire utilisent une version plus ancienne, que la coalition doit encore mettre à jour. Cet appareil n’est pas en cause.
said-no-proxy = Le proxy est injoignable et rien n’est envoyé sans lui. Vérifiez qu’il fonctionne, son adresse, et s’il est de type SOCKS5 ou HTTP.
said-proxy-login = Le proxy demande un autre nom d’utilisateur ou mot de passe. Indiquez-les dans son adresse, comme dans { $a }.
said-proxy-blocked = Le proxy ne se connecte pas aux serveurs de Lanternwire. Il n’autorise peut-être que certains ports, est lui-même hors ligne, ou Lanternwire est en panne. Essayez un autre proxy, ou Tor avec un pont.
said-proxy-is-socks = Le proxy répond comme le port SOCKS de Tor. Écrivez { $a } avant son adresse, comme dans { $b }.
said-cleared = Vous avez effacé son texte.
said-late = Elle a été retardée et est arrivée après une réponse écrite plus tard par la rédaction.
said-unsealed = Il attend la clé actuelle de la rédaction et ne peut être chiffré avec elle que si le coffre est déverrouillé.
said-crowded-out = Il attend une place derrière d’autres messages. Si le programme s’arrête avant, il partira après le prochain déverrouillage.
said-resting = Il est parti quatre fois, et la rédaction ne l’a peut-être pas encore en entier. Il repartira si vous déverrouillez dans une semaine.
said-closed-unread = La rédaction a fermé et ne le lira peut-être jamais.
said-orphaned = La rédaction ne figure plus dans la liste comme avant et ne le lira peut-être jamais. Renvoyez-le dans une nouvelle conversation.
said-stranded = La rédaction a changé de poste de réception, qui ne pourra peut-être pas l’ouvrir.
said-slice-failed = La boîte de la rédaction n’a pas répondu.
said-packet-damaged = Un paquet a été endommagé après le relais { $a } de sa cascade.
said-unexplained = Aucune réponse n’est venue, et aucun témoin n’a pu en donner la raison.
said-delivered = Les cinq relais ont signé pour le paquet, ainsi que la boîte de la rédaction.
said-returned = Le premier relais dit que le lot est revenu, et ne montre rien de ce paquet.
said-arrived = Le lot a atteint les boîtes, mais ses réponses ne sont pas revenues.
said-arrived-partly = Le lot a atteint certaines boîtes, et ses réponses ne sont pas revenues.
said-doubled = Le relais { $a } a signé deux fois pour le lot, avant et après un redémarrage.
said-stalled-link = Le lot s’est arrêté entre les relais { $a } et { $b }.
said-stalled-relay = Le lot s’est arrêté au relais { $a }.
said-stalled-slice = Le paquet s’est arrêté entre le relais { $a } et la boîte.
said-batch = le tour { $a } de la cascade { $b }, à l’époque { $c }
said-batch-part = la partie { $a } du tour { $b } de la cascade { $c }, à l’époque { $d }
said-trace-none = Ce téléphone ne conserve aucun paquet de cette conversation qui puisse être retracé.
said-trace-offline = Le téléphone n’est pas connecté ; réessayez quand il le sera.
said-trace-called-off = Un verrouillage ou une suppression l’a annulé.
said-trace-gone = Aucun relais ni témoin n’a fourni de trace de ce lot ; ils la gardent quelques heures.
